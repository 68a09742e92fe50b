//! The user and the groups of a client's process, as the kernel recorded them when it connected.
#![allow(unsafe_code)]

use std::os::fd::AsRawFd;
use std::os::unix::net::UnixStream;

use nix::errno::Errno;
use nix::sys::socket::{getsockopt, sockopt};

#[derive(Debug)]
pub struct Credentials {
    pub uid: u32,
    /// The effective group, and the supplementary ones.
    pub gids: Vec<u32>,
}

pub fn read_credentials(stream: &UnixStream) -> nix::Result<Credentials> {
    let credentials = getsockopt(stream, sockopt::PeerCredentials)?;
    // Rules only allow, so a client without its supplementary groups gets no more than it should.
    let mut gids = read_supplementary_groups(stream).unwrap_or_else(|error| {
        tracing::warn!(%error, "cannot read SO_PEERGROUPS, so access rules ignore this client's supplementary groups");
        Vec::new()
    });
    gids.push(credentials.gid());
    Ok(Credentials { uid: credentials.uid(), gids })
}

/// No safe wrapper offers `SO_PEERGROUPS`.
fn read_supplementary_groups(stream: &UnixStream) -> nix::Result<Vec<u32>> {
    let mut gids = Vec::<libc::gid_t>::new();
    loop {
        let mut byte_count = size_of_val(&gids[..]) as libc::socklen_t;
        let (descriptor, buffer) = (stream.as_raw_fd(), gids.as_mut_ptr().cast());
        // SAFETY: The kernel writes at most `byte_count` bytes to `buffer`, which has that size.
        let status =
            unsafe { libc::getsockopt(descriptor, libc::SOL_SOCKET, libc::SO_PEERGROUPS, buffer, &mut byte_count) };
        let result = Errno::result(status);
        // After `ERANGE`, this is the size that the next call needs.
        gids.resize(byte_count as usize / size_of::<libc::gid_t>(), 0);
        if result != Err(Errno::ERANGE) {
            return result.map(|_| gids);
        }
    }
}

#[cfg(test)]
mod tests {
    use nix::unistd::{getegid, geteuid, getgroups};

    use super::*;

    #[test]
    fn credentials_are_those_of_the_peer_even_after_its_close() {
        let credentials = read_credentials(&UnixStream::pair().unwrap().0).unwrap();
        let expected_gids = Vec::from_iter(getgroups().unwrap().into_iter().chain([getegid()]).map(u32::from));
        assert_eq!((credentials.uid, credentials.gids), (geteuid().as_raw(), expected_gids));
    }
}
