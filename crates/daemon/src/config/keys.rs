//! The key file: one key per line, as 64 hexadecimal digits. The first key encrypts, and all of them decrypt.

use std::fs::{File, OpenOptions};
use std::io::{self, Write};
use std::os::unix::fs::{MetadataExt, OpenOptionsExt, PermissionsExt};
use std::path::Path;
use std::{env, fmt, iter};

use anyhow::{Context, ensure};
use nix::sys::statvfs::{FsFlags, fstatvfs};
use ring::hmac;
use tempfile::NamedTempFile;

const KEY_BYTES: usize = 32;
/// Each key costs one key derivation for each datagram of an unknown sender.
const MAX_KEY_COUNT: usize = 4;
const USER_KEY_FILE_NAME: &str = ".ordercast.key";

/// A secret that all daemons of a cluster share.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct ClusterKey(pub(crate) [u8; KEY_BYTES]);

impl ClusterKey {
    pub(super) fn draw_random() -> io::Result<Self> {
        let mut key = [0; KEY_BYTES];
        getrandom::fill(&mut key).map_err(io::Error::other)?;
        Ok(Self(key))
    }

    /// Returns 8 hexadecimal digits that identify the key and do not reveal it.
    pub fn compute_fingerprint(&self) -> String {
        self.compute_digest("ordercast key fingerprint", 4)
    }

    /// Returns 16 hexadecimal digits that identify one daemon of this cluster.
    pub(crate) fn compute_name_digest(&self, daemon_name: &str) -> String {
        self.compute_digest(&format!("ordercast daemon {daemon_name}"), 8)
    }

    fn compute_digest(&self, text: &str, byte_count: usize) -> String {
        let tag = hmac::sign(&hmac::Key::new(hmac::HMAC_SHA256, &self.0), text.as_bytes());
        hex::encode(&tag.as_ref()[..byte_count])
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

/// Returns the keys that this user's loopback daemons share, and creates their file in the home directory if needed.
pub(super) fn load_user_keys() -> anyhow::Result<Vec<ClusterKey>> {
    let directory = env::home_dir().context("the user has no home directory")?;
    let path = directory.join(USER_KEY_FILE_NAME);
    let load_keys = || {
        if !path.try_exists()? {
            // Daemons may start at the same time. The first complete file gets the name, and all of them read that one.
            let mut file = NamedTempFile::new_in(&directory)?;
            writeln!(file, "{}", generate_key()?)?;
            file.as_file().sync_all()?;
            if let Err(error) = file.persist_noclobber(&path) {
                ensure!(error.error.kind() == io::ErrorKind::AlreadyExists, error.error);
            }
        }
        let file = File::open(&path)?;
        let owner_id = file.metadata()?.uid();
        ensure!(
            owner_id == nix::unistd::geteuid().as_raw(),
            "the file belongs to another user, with the id {owner_id}"
        );
        read_keys(file)
    };
    load_keys().with_context(|| format!("cannot use {path:?}"))
}

pub(super) fn read_key_file(path: &Path) -> anyhow::Result<Vec<ClusterKey>> {
    read_keys(File::open(path)?)
}

fn describe_mode_change(file: &File) -> &'static str {
    match fstatvfs(file).is_ok_and(|file_system| file_system.flags().contains(FsFlags::ST_RDONLY)) {
        true => "its volume is read-only, so set mode 0400 or 0440 at the source, as with defaultMode in Kubernetes",
        false => "run chmod 600 on it",
    }
}

/// Returns at least one key. No error message contains key material.
fn read_keys(file: File) -> anyhow::Result<Vec<ClusterKey>> {
    let mode = file.metadata()?.permissions().mode() & 0o777;
    ensure!(mode & 0o027 == 0, "mode {mode:04o} gives other users access to the file; {}", describe_mode_change(&file));
    let mut keys = Vec::new();
    for (line_number, line) in iter::zip(1.., super::read_text(file)?.replace("\r\n", "\n").split(['\n', '\r'])) {
        let digits = line.split_once('#').map_or(line, |(digits, _comment)| digits).trim();
        if !digits.is_empty() {
            let key = hex::FromHex::from_hex(digits).ok().map(ClusterKey);
            keys.push(key.with_context(|| format!("line {line_number} is not a key of 64 hexadecimal digits"))?);
        }
    }
    ensure!(!keys.is_empty(), "the file has no key; create one with `ordercast keygen`");
    ensure!(keys.len() <= MAX_KEY_COUNT, "the file has {} keys, and the limit is {MAX_KEY_COUNT}", keys.len());
    ensure!(
        !keys.contains(&ClusterKey([0; KEY_BYTES])),
        "a key of zeros is not secret; create one with `ordercast keygen`"
    );
    Ok(keys)
}
