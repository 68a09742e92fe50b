//! Checks that each layer of this crate imports only earlier ones. `src/lib.rs` describes the layers.

use std::collections::{BTreeSet, HashMap};
use std::fs;
use std::path::Path;

use regex_lite::Regex;
use walkdir::WalkDir;

const LAYERS: [&str; 11] = [
    "base",
    "format",
    "transport",
    "ring",
    "sequencer",
    "replication",
    "history",
    "controller",
    "clients",
    "replica",
    "node",
];

fn get_layer_index(name: &str) -> Option<usize> {
    LAYERS.iter().position(|layer| *layer == name)
}

/// Returns the first segment of each path that starts with `prefix`, also inside a pair of braces.
fn list_first_segments(source: &str, prefix: &str) -> Vec<String> {
    let pattern = Regex::new(&format!(r"{prefix}(?:(\w+)|\{{([^;]*)\}};)")).unwrap();
    let lists = pattern.captures_iter(source).map(|found| found.get(1).or(found.get(2)).unwrap().as_str());
    lists.flat_map(|list| list.split(',')).map(|path| path.trim().split("::").next().unwrap().to_owned()).collect()
}

/// Maps each name that `root_source` exports to the layer that defines it.
fn map_exports_to_layers(root_source: &str) -> HashMap<String, usize> {
    let mut layer_indexes = HashMap::new();
    for (index, layer) in LAYERS.iter().enumerate() {
        let names = list_first_segments(root_source, &format!(r"pub use {layer}::(?:\w+::)*"));
        layer_indexes.extend(names.into_iter().map(|name| (name, index)));
    }
    layer_indexes
}

/// A link in a comment is not an import.
fn list_imported_layers(source: &str, exports: &HashMap<String, usize>) -> BTreeSet<usize> {
    let code = source.lines().filter(|line| !line.trim_start().starts_with("//")).collect::<Vec<_>>().join("\n");
    let names = list_first_segments(&code, r"\bcrate::");
    names.iter().filter_map(|name| get_layer_index(name).or(exports.get(name).copied())).collect()
}

#[test]
fn layers_import_only_earlier_layers() {
    let source_directory = Path::new(env!("CARGO_MANIFEST_DIR")).join("src");
    let exports = map_exports_to_layers(&fs::read_to_string(source_directory.join("lib.rs")).unwrap());
    let mut upward_imports = BTreeSet::new();
    for (index, layer) in LAYERS.iter().enumerate() {
        let entries = WalkDir::new(source_directory.join(layer)).into_iter().map(Result::unwrap);
        for entry in entries.filter(|entry| entry.file_type().is_file()) {
            let imported_indexes = list_imported_layers(&fs::read_to_string(entry.path()).unwrap(), &exports);
            let path = entry.path().strip_prefix(&source_directory).unwrap().display();
            upward_imports.extend(imported_indexes.range(index + 1..).map(|&to| format!("{path} -> {}", LAYERS[to])));
        }
    }
    assert!(upward_imports.is_empty(), "move the imported items to an earlier layer: {upward_imports:#?}");
}

#[test]
fn imports_are_found_in_paths_lists_and_exports() {
    let exports = map_exports_to_layers("pub use base::time::Time;\npub use sequencer::{Corruption, TokenTable};");
    let source = "/// [`crate::replica`]\nuse crate::{\n    Time, TokenTable,\n    ring::Token,\n};\nfn f() { crate::node::stop::g() }";
    let layers: Vec<_> = list_imported_layers(source, &exports).into_iter().map(|index| LAYERS[index]).collect();
    assert_eq!(layers, ["base", "ring", "sequencer", "node"]);
}
