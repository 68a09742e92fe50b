//! `KEY=VALUE` arguments that replace values of a TOML document.

use std::fmt;
use std::str::FromStr;

use anyhow::{Context, Result, bail, ensure};
use toml::{Table, Value};

/// A new value for one dotted key, such as `network.loss_percent=1`.
///
/// An element of an array of tables is selected by its index from 0 or by its `name`.
#[derive(Clone, Debug, PartialEq)]
pub struct Override {
    key: String,
    value: Value,
}

impl Override {
    pub fn new(key: &str, value: impl Into<Value>) -> Self {
        Self { key: key.to_owned(), value: value.into() }
    }

    /// Sets the key in `document`, and creates the tables above it if they are absent.
    pub fn apply_to(&self, document: Table) -> Result<Table> {
        let mut root = Value::Table(document);
        let mut current = &mut root;
        for segment in self.key.split('.') {
            current = select_child(current, segment).with_context(|| format!("cannot set {self}"))?;
        }
        *current = self.value.clone();
        Ok(root.try_into()?)
    }
}

fn select_child<'a>(parent: &'a mut Value, segment: &str) -> Result<&'a mut Value> {
    match parent {
        Value::Table(table) => Ok(table.entry(segment).or_insert_with(|| Table::new().into())),
        Value::Array(elements) => {
            let has_name = |element: &Value| element.get("name").and_then(Value::as_str) == Some(segment);
            let index = elements.iter().position(has_name).or(segment.parse().ok());
            let element = index.and_then(|index| elements.get_mut(index));
            element.with_context(|| format!("no array element has the name or index {segment:?}"))
        }
        _ => bail!("the key before {segment:?} is not a table"),
    }
}

impl FromStr for Override {
    type Err = anyhow::Error;

    /// A value that is not valid TOML is a string, so that strings need no quotes.
    fn from_str(text: &str) -> Result<Self> {
        let (key, value) = text.split_once('=').context("expected KEY=VALUE")?;
        let (key, value) = (key.trim(), value.trim());
        ensure!(key.split('.').all(|segment| !segment.is_empty()), "the key {key:?} has an empty part");
        Ok(Self::new(key, value.parse::<Value>().unwrap_or_else(|_| value.into())))
    }
}

impl fmt::Display for Override {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}={}", self.key.escape_debug(), self.value)
    }
}
