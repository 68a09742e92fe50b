fn main() {
    // clients/c/Makefile installs the library under this name. Raise the number with each incompatible change.
    println!("cargo::rustc-cdylib-link-arg=-Wl,-soname,libordercast.so.0");
    println!("cargo::rerun-if-changed=build.rs");
}
