//! The key file: one key per line, as 64 hexadecimal digits. The first key encrypts, and all of them decrypt.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::{fmt, iter};

use anyhow::{Context, ensure};

const KEY_BYTES: usize = 32;
/// Each key costs one key derivation for each datagram of an unknown sender.
const MAX_KEY_COUNT: usize = 4;

/// A secret that all daemons of a cluster share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClusterKey(pub(crate) [u8; KEY_BYTES]);

impl ClusterKey {
    /// The key of a loopback cluster that has `hosts` but no `key_file`. It is public, so it only detects corruption.
    pub(crate) const LOOPBACK: Self = Self([0; KEY_BYTES]);

    pub(super) fn draw_random() -> io::Result<Self> {
        let mut key = [0; KEY_BYTES];
        getrandom::fill(&mut key).map_err(io::Error::other)?;
        Ok(Self(key))
    }
}

impl fmt::Debug for ClusterKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("ClusterKey(..)")
    }
}

/// Returns a new random key as a line of a key file, without the line break.
pub fn generate_key() -> io::Result<String> {
    Ok(hex::encode(ClusterKey::draw_random()?.0))
}

/// Creates a key file with one new key and mode 0600. Fails if `path` exists.
pub fn create_key_file(path: &Path) -> io::Result<()> {
    let key = generate_key()?;
    let mut file = OpenOptions::new().write(true).create_new(true).mode(0o600).open(path)?;
    writeln!(file, "{key}")?;
    file.sync_all()
}

/// Returns at least one key. No error message contains key material.
pub(super) fn read_key_file(path: &Path) -> anyhow::Result<Vec<ClusterKey>> {
    let file = File::open(path)?;
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o027 == 0, "mode {mode:04o} gives other users access to the file; run chmod 600 on it");
    let mut keys = Vec::new();
    for (line_number, line) in iter::zip(1.., super::read_text(file)?.lines()) {
        let digits = line.split_once('#').map_or(line, |(digits, _comment)| digits).trim();
        if !digits.is_empty() {
            let key = hex::FromHex::from_hex(digits).ok().map(ClusterKey);
            keys.push(key.with_context(|| format!("line {line_number} is not a key of 64 hexadecimal digits"))?);
        }
    }
    ensure!(!keys.is_empty(), "the file has no key; create one with `ordercast keygen`");
    ensure!(keys.len() <= MAX_KEY_COUNT, "the file has {} keys, and the limit is {MAX_KEY_COUNT}", keys.len());
    ensure!(!keys.contains(&ClusterKey::LOOPBACK), "a key of zeros is not secret; create one with `ordercast keygen`");
    Ok(keys)
}
