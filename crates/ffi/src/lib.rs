//! The C interface of the `ordercast` crate. cbindgen generates `clients/c/include/ordercast.h` from these sources, so
//! exported items have their C names, and their documentation is for C programmers.
//!
//! The safety contract of every exported function is in that header's preamble, which `cbindgen.toml` has.
#![allow(unsafe_code, non_camel_case_types, clippy::missing_safety_doc)]

mod arguments;
mod client;
mod connection;
mod elections;
mod enumerations;
mod error;
mod event;
mod members;
mod options;
mod requests;
mod subscriptions;
mod text;
mod waits;
