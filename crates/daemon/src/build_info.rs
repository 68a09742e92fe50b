//! What distinguishes this executable from other builds.

use std::fmt;
use std::fs::File;
use std::io::Read;
use std::sync::LazyLock;

use ordercast_core::{SUPPORTED_VERSIONS, VersionRange};
use serde::{Deserialize, Serialize};

/// Linkers put the notes directly after the program headers.
const HEADER_BYTES: u64 = 4096;
const BUILD_ID_BYTES: usize = 6;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BuildInfo {
    pub version: String,
    /// The start of the executable's GNU build ID, as `file` and `readelf -n` print it, or `unknown`.
    pub build: String,
    /// The versions of the protocol between daemons that it supports.
    pub protocol_versions: VersionRange,
    pub client_protocol_version: u32,
}

#[cfg(feature = "next-version")]
static IS_NEXT_BUILD: std::sync::OnceLock<()> = std::sync::OnceLock::new();

/// Makes this process the build that the upgrade tests install. Call it before any other function of this crate.
#[cfg(feature = "next-version")]
pub fn enable_next_version() {
    IS_NEXT_BUILD.get_or_init(|| ());
}

pub(crate) fn get_supported_versions() -> VersionRange {
    #[cfg(feature = "next-version")]
    if IS_NEXT_BUILD.get().is_some() {
        return ordercast_core::NEXT_BUILD_VERSIONS;
    }
    SUPPORTED_VERSIONS
}

pub fn get_build_info() -> &'static BuildInfo {
    static BUILD_INFO: LazyLock<BuildInfo> = LazyLock::new(|| BuildInfo {
        version: env!("CARGO_PKG_VERSION").to_owned(),
        build: read_build_id().unwrap_or_else(|| "unknown".to_owned()),
        protocol_versions: get_supported_versions(),
        client_protocol_version: ordercast_wire::handshake::PROTOCOL_VERSION,
    });
    &BUILD_INFO
}

/// `/proc/self/exe` is the running executable even after an upgrade has replaced its path.
fn read_build_id() -> Option<String> {
    let mut header = Vec::new();
    File::open("/proc/self/exe").ok()?.take(HEADER_BYTES).read_to_end(&mut header).ok()?;
    // A note's type and owner directly precede its content.
    let prefix = [&3u32.to_ne_bytes()[..], b"GNU\0"].concat();
    header.windows(prefix.len() + BUILD_ID_BYTES).find_map(|bytes| bytes.strip_prefix(&*prefix)).map(hex::encode)
}

impl fmt::Display for BuildInfo {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { version, build, protocol_versions, client_protocol_version } = self;
        write!(
            formatter,
            "{version} (build {build}, protocol {protocol_versions}, client protocol {client_protocol_version})"
        )
    }
}
