//! The socket calls that no safe wrapper offers: `sendmmsg` with one GSO size per message, `recvmmsg` without
//! allocation, and a few options.
#![allow(unsafe_code)]

use std::ffi::c_int;
use std::net::SocketAddr;
use std::ops::Range;
use std::os::fd::{AsRawFd, BorrowedFd};
use std::{io, mem, ptr};

use nix::errno::Errno;
use nix::sys::socket::{SockaddrIn, SockaddrIn6};

/// Most messages per `sendmmsg` or `recvmmsg` call.
pub const MAX_MESSAGE_COUNT: usize = 32;
/// Holds any UDP payload or GRO batch. The extra 256 bytes spread the slots' first lines over the cache sets.
const SLOT_BYTES: usize = (64 << 10) + 256;

#[derive(Clone, Copy)]
#[repr(C)]
union RawAddress {
    v4: libc::sockaddr_in,
    v6: libc::sockaddr_in6,
}

/// Room for a `UDP_GRO` and a `SCM_TIMESTAMPNS` control message, or for a `UDP_SEGMENT` one.
#[derive(Clone, Copy)]
#[repr(C, align(8))]
struct ControlBuffer([u8; 64]);

/// The memory that one `mmsghdr` points to.
#[derive(Clone, Copy)]
struct MessageFields {
    address: RawAddress,
    control: ControlBuffer,
    vector: libc::iovec,
}

struct MessageTable {
    headers: [libc::mmsghdr; MAX_MESSAGE_COUNT],
    fields: [MessageFields; MAX_MESSAGE_COUNT],
}

impl MessageTable {
    fn new() -> Box<Self> {
        // SAFETY: The table consists of integers and raw pointers, for which zero is valid.
        Box::new(unsafe { mem::zeroed() })
    }

    /// Points header `index` at its fields and at `payload`.
    fn link_header(&mut self, index: usize, payload: *mut [u8], control_bytes: usize) {
        let (header, fields) = (&mut self.headers[index].msg_hdr, &mut self.fields[index]);
        fields.vector = libc::iovec { iov_base: payload.cast(), iov_len: payload.len() };
        header.msg_name = (&raw mut fields.address).cast();
        header.msg_namelen = size_of::<RawAddress>() as _;
        header.msg_iov = &raw mut fields.vector;
        header.msg_iovlen = 1;
        header.msg_control = (&raw mut fields.control).cast();
        header.msg_controllen = control_bytes as _;
    }
}

/// Datagrams for one destination that are contiguous in a buffer. All but the last have `segment_bytes`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Message {
    pub peer: SocketAddr,
    pub range: Range<usize>,
    /// Not zero.
    pub segment_bytes: usize,
}

impl Message {
    pub fn get_segment_count(&self) -> usize {
        self.range.len().div_ceil(self.segment_bytes)
    }

    /// Returns one message per datagram.
    pub fn split_segments(&self) -> impl Iterator<Item = Message> + use<> {
        let Self { peer, ref range, segment_bytes } = *self;
        let end = range.end;
        (range.clone().step_by(segment_bytes)).map(move |start| Message {
            peer,
            range: start..end.min(start + segment_bytes),
            segment_bytes,
        })
    }
}

pub struct SendTable(Box<MessageTable>);

// SAFETY: The pointers are dereferenced only within `send_messages`, which sets each of them first.
unsafe impl Send for SendTable {}

impl SendTable {
    pub fn new() -> Self {
        Self(MessageTable::new())
    }

    /// Sends a non-empty prefix of `messages` and returns its length, or returns the error of the first message.
    pub fn send_messages(&mut self, socket: BorrowedFd<'_>, buffer: &[u8], messages: &[Message]) -> nix::Result<usize> {
        let table = &mut *self.0;
        let count = messages.len().min(MAX_MESSAGE_COUNT);
        for (index, message) in messages[..count].iter().enumerate() {
            let fields = &mut table.fields[index];
            match message.peer {
                SocketAddr::V4(address) => fields.address.v4 = *SockaddrIn::from(address).as_ref(),
                SocketAddr::V6(address) => fields.address.v6 = *SockaddrIn6::from(address).as_ref(),
            }
            let mut control_bytes = 0;
            if message.range.len() > message.segment_bytes {
                let control: *mut libc::cmsghdr = (&raw mut fields.control).cast();
                // SAFETY: `ControlBuffer` is aligned for a `cmsghdr`, and is larger than one with a `u16` of data.
                unsafe {
                    (*control).cmsg_len = libc::CMSG_LEN(size_of::<u16>() as _) as _;
                    (*control).cmsg_level = libc::SOL_UDP;
                    (*control).cmsg_type = libc::UDP_SEGMENT;
                    libc::CMSG_DATA(control).cast::<u16>().write(message.segment_bytes as u16);
                    control_bytes = libc::CMSG_SPACE(size_of::<u16>() as _) as usize;
                }
            }
            table.link_header(index, ptr::from_ref(&buffer[message.range.clone()]).cast_mut(), control_bytes);
        }
        // SAFETY: The first `count` headers have just been linked to `table` and `buffer`, which outlive the call.
        // The kernel does not write to `buffer`.
        let result = unsafe { libc::sendmmsg(socket.as_raw_fd(), table.headers.as_mut_ptr(), count as _, 0) };
        Errno::result(result).map(|count| count as usize)
    }
}

/// Receive buffers. With mimalloc, all 2 MiB are resident from the start.
pub struct ReceiveTable {
    table: Box<MessageTable>,
    /// Never reallocated, because the headers point into it.
    slots: Vec<u8>,
    /// Number of leading headers that are unlinked, or whose lengths the kernel has overwritten.
    used_count: usize,
}

impl ReceiveTable {
    pub fn new() -> Self {
        let slots = vec![0; MAX_MESSAGE_COUNT * SLOT_BYTES];
        Self { table: MessageTable::new(), slots, used_count: MAX_MESSAGE_COUNT }
    }

    /// Reads up to [`MAX_MESSAGE_COUNT`] messages from a non-blocking socket, and returns their number.
    pub fn receive_messages(&mut self, socket: BorrowedFd<'_>) -> nix::Result<usize> {
        for index in 0..mem::take(&mut self.used_count) {
            let slot = self.slots.as_mut_ptr().wrapping_add(index * SLOT_BYTES);
            self.table.link_header(index, ptr::slice_from_raw_parts_mut(slot, SLOT_BYTES), size_of::<ControlBuffer>());
        }
        let headers = self.table.headers.as_mut_ptr();
        // SAFETY: Each header points to its own fields and its own slot. Both are heap memory that `self` owns and
        // never moves, and `&mut self` excludes any reference to it during the call.
        let result = unsafe { libc::recvmmsg(socket.as_raw_fd(), headers, MAX_MESSAGE_COUNT as _, 0, ptr::null_mut()) };
        self.used_count = Errno::result(result)? as usize;
        Ok(self.used_count)
    }

    /// Returns message `index` of the last read, and its arrival time in nanoseconds since 1970 if that is enabled.
    /// The message's range refers to [`Self::get_slots`].
    pub fn get_message(&self, index: usize) -> (Message, Option<u64>) {
        let header = &self.table.headers[..self.used_count][index];
        let address = &self.table.fields[index].address;
        // SAFETY: Both variants are initialized integers, and start with the address family.
        let peer = unsafe {
            match c_int::from(address.v4.sin_family) {
                libc::AF_INET => SocketAddr::V4(SockaddrIn::from(address.v4).into()),
                _ => SocketAddr::V6(SockaddrIn6::from(address.v6).into()),
            }
        };
        let (start, size) = (index * SLOT_BYTES, header.msg_len as usize);
        let (mut segment_bytes, mut timestamp_ns) = (size, None);
        // SAFETY: The kernel has written `msg_controllen` bytes of control messages, each with the data of its type.
        // None is truncated, because `ControlBuffer` holds all that the socket has enabled.
        unsafe {
            let mut control = libc::CMSG_FIRSTHDR(&header.msg_hdr);
            while !control.is_null() {
                let data = libc::CMSG_DATA(control);
                match ((*control).cmsg_level, (*control).cmsg_type) {
                    (libc::SOL_UDP, libc::UDP_GRO) => segment_bytes = data.cast::<c_int>().read_unaligned() as usize,
                    (libc::SOL_SOCKET, libc::SCM_TIMESTAMPNS) => {
                        let time = data.cast::<libc::timespec>().read_unaligned();
                        timestamp_ns = Some(time.tv_sec as u64 * 1_000_000_000 + time.tv_nsec as u64);
                    }
                    _ => {}
                }
                control = libc::CMSG_NXTHDR(&header.msg_hdr, control);
            }
        }
        (Message { peer, range: start..start + size, segment_bytes: segment_bytes.max(1) }, timestamp_ns)
    }

    pub fn get_slots(&mut self) -> &mut [u8] {
        &mut self.slots
    }
}

pub fn set_integer_option(socket: BorrowedFd<'_>, level: c_int, name: c_int, value: c_int) -> io::Result<()> {
    let size = size_of::<c_int>() as _;
    // SAFETY: The pointer and the size describe `value`.
    Errno::result(unsafe { libc::setsockopt(socket.as_raw_fd(), level, name, (&raw const value).cast(), size) })?;
    Ok(())
}

/// Reads an option that consists of `N` 32-bit integers.
pub fn get_integer_option<const N: usize>(socket: BorrowedFd<'_>, level: c_int, name: c_int) -> io::Result<[u32; N]> {
    let mut values = [0; N];
    let mut size = size_of_val(&values) as libc::socklen_t;
    // SAFETY: The pointer and the size describe `values`.
    Errno::result(unsafe { libc::getsockopt(socket.as_raw_fd(), level, name, values.as_mut_ptr().cast(), &mut size) })?;
    Ok(values)
}
