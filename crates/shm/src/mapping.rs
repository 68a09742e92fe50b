//! A shared mapping of a sealed memory file.
#![allow(unsafe_code)]

use std::ffi::c_void;
use std::io;
use std::num::NonZeroUsize;
use std::ops::Range;
use std::os::fd::{AsFd, OwnedFd};
use std::ptr::{self, NonNull};
use std::sync::atomic::AtomicU64;

use nix::fcntl::{FcntlArg, SealFlag, fcntl};
use nix::libc::mincore;
use nix::sys::memfd::{MFdFlags, memfd_create};
use nix::sys::mman::{MRemapFlags, MapFlags, MmapAdvise, ProtFlags, madvise, mmap, mremap, munmap};
use nix::sys::stat::fstat;
use nix::unistd::ftruncate;

use crate::prefetch::prefetch_bytes;

/// Size of the header: eight words in one cache line. The data follows it in the same page.
pub const HEADER_BYTES: usize = 64;
/// The part of a file that is mapped at first, and whose pages are rarely released. Small mappings share page
/// tables, which shortens the page walk of a delivery. A multiple of every page size.
const RETAINED_FILE_BYTES: usize = 64 << 10;
/// The data bytes in that part.
pub const RETAINED_DATA_BYTES: usize = RETAINED_FILE_BYTES - HEADER_BYTES;

/// Creates a sparse memory file with a header and at least `data_bytes`. Seals fix its size, so that no
/// process can cause `SIGBUS` in another by truncating it.
pub fn create_file(name: &str, data_bytes: usize) -> io::Result<OwnedFd> {
    let file = memfd_create(name, MFdFlags::MFD_CLOEXEC | MFdFlags::MFD_ALLOW_SEALING)?;
    let file_bytes = (HEADER_BYTES + data_bytes).next_multiple_of(RETAINED_FILE_BYTES);
    ftruncate(&file, file_bytes.try_into().map_err(io::Error::other)?)?;
    add_seals(&file, SealFlag::F_SEAL_SHRINK | SealFlag::F_SEAL_GROW)?;
    Ok(file)
}

pub fn add_seals(file: impl AsFd, seals: SealFlag) -> io::Result<()> {
    fcntl(file, FcntlArg::F_ADD_SEALS(seals))?;
    Ok(())
}

/// Returns the bytes that stay allocated for a data range if the rest is released, without the retained ones.
pub fn count_occupied_bytes(range: Range<usize>) -> usize {
    let start = (HEADER_BYTES + range.start) / RETAINED_FILE_BYTES * RETAINED_FILE_BYTES;
    (HEADER_BYTES + range.end).next_multiple_of(RETAINED_FILE_BYTES) - start.max(RETAINED_FILE_BYTES)
}

/// Every data method checks its range against the mapped size, and panics outside it.
#[derive(Debug)]
pub struct Mapping {
    address: NonNull<c_void>,
    mapped_bytes: usize,
    file_bytes: usize,
}

// SAFETY: A mapping belongs to the process and not to a thread, and this value is its only owner.
unsafe impl Send for Mapping {}
// SAFETY: Methods on `&self` only read the data or access the header atomically.
unsafe impl Sync for Mapping {}

impl Mapping {
    /// Maps the start of a file from [`create_file`]. Without `is_writable`, the caller may only load words with
    /// relaxed ordering.
    pub fn new(file: impl AsFd, is_writable: bool) -> io::Result<Self> {
        let seals = SealFlag::from_bits_truncate(fcntl(&file, FcntlArg::F_GET_SEALS)?);
        let file_bytes = usize::try_from(fstat(&file)?.st_size).map_err(io::Error::other)?;
        if !seals.contains(SealFlag::F_SEAL_SHRINK) || file_bytes < RETAINED_FILE_BYTES {
            return Err(io::Error::other(format!("the memory file is invalid: {file_bytes} bytes, {seals:?}")));
        }
        let protection = if is_writable { ProtFlags::PROT_READ | ProtFlags::PROT_WRITE } else { ProtFlags::PROT_READ };
        let length = const { NonZeroUsize::new(RETAINED_FILE_BYTES).unwrap() };
        // SAFETY: The kernel chooses an unused address, and the file has at least `length` bytes permanently.
        let address = unsafe { mmap(None, length, protection, MapFlags::MAP_SHARED, file, 0)? };
        Ok(Self { address, mapped_bytes: length.get(), file_bytes })
    }

    #[inline]
    pub fn get_capacity(&self) -> usize {
        self.file_bytes - HEADER_BYTES
    }

    #[inline]
    pub fn get_word(&self, index: usize) -> &AtomicU64 {
        // SAFETY: The header is mapped and page-aligned for the lifetime of the borrow, any bit pattern is a valid
        // value, and this process accesses it only atomically.
        let words = unsafe { self.address.cast::<[AtomicU64; HEADER_BYTES / 8]>().as_ref() };
        &words[index]
    }

    /// Starts to load the header and the first `data_bytes`.
    #[inline]
    pub fn prefetch(&self, data_bytes: usize) {
        prefetch_bytes(self.address.as_ptr().cast(), HEADER_BYTES + data_bytes);
    }

    /// Makes the data before `end_offset` accessible. The caller has checked it against the capacity.
    #[inline]
    pub fn extend_to(&mut self, end_offset: usize) -> nix::Result<()> {
        if HEADER_BYTES + end_offset > self.mapped_bytes {
            let flags = MRemapFlags::MREMAP_MAYMOVE;
            // SAFETY: The old range is this mapping, `&mut self` excludes references into it, and the file has
            // `file_bytes` permanently.
            self.address = unsafe { mremap(self.address, self.mapped_bytes, self.file_bytes, flags, None)? };
            self.mapped_bytes = self.file_bytes;
        }
        Ok(())
    }

    #[inline]
    pub fn write(&mut self, offset: usize, bytes: &[u8]) {
        // SAFETY: `get_pointer` checks the destination, and `&mut self` prevents `bytes` from borrowing from it.
        unsafe { ptr::copy_nonoverlapping(bytes.as_ptr(), self.get_pointer(offset, bytes.len()), bytes.len()) }
    }

    /// Reads a length prefix exactly once, so that a concurrent write cannot change it after its validation.
    #[inline]
    pub fn read_prefix(&self, offset: usize) -> [u8; 4] {
        // SAFETY: `get_pointer` checks the range, and a byte array has no alignment or validity requirement.
        unsafe { self.get_pointer(offset, 4).cast::<[u8; 4]>().read_volatile() }
    }

    /// Replaces the contents of `output` with a copy. A concurrent write only changes which bytes it gets.
    #[inline]
    pub fn copy_to(&self, offset: usize, byte_count: usize, output: &mut Vec<u8>) {
        output.clear();
        output.reserve(byte_count);
        // SAFETY: `get_pointer` checks the source, to which no reference is created. `output` has the capacity, and
        // the copy initializes `byte_count` bytes.
        unsafe {
            ptr::copy_nonoverlapping(self.get_pointer(offset, byte_count), output.as_mut_ptr(), byte_count);
            output.set_len(byte_count);
        }
    }

    /// Lists the parts of a data range that are in pages without memory, relative to its start. A read allocates those.
    /// It omits the range's first page, and the retained ones. If the kernel does not tell, every page counts as absent.
    #[inline]
    pub fn list_absent_parts(&self, offset: usize, byte_count: usize) -> Vec<Range<usize>> {
        let (start, page_bytes) = (HEADER_BYTES + offset, rustix::param::page_size());
        let first_page = (start + 1).next_multiple_of(page_bytes).max(RETAINED_FILE_BYTES);
        let Some(length @ 1..) = (start + byte_count).checked_sub(first_page) else { return Vec::new() };
        let mut states = vec![0; length.div_ceil(page_bytes)];
        // SAFETY: `get_pointer` checks the range, which starts at a page. `states` has one byte for each of its pages.
        let result =
            unsafe { mincore(self.get_pointer(first_page - HEADER_BYTES, length).cast(), length, states.as_mut_ptr()) };
        if result != 0 {
            states.fill(0);
        }
        let part_starts = (first_page - start..).step_by(page_bytes).zip(states).filter(|(_, state)| state & 1 == 0);
        part_starts.map(|(part_start, _)| part_start..byte_count.min(part_start + page_bytes)).collect()
    }

    /// Borrows data that the peer has published. Only a client calls it, since a client trusts its daemon.
    #[inline]
    pub fn borrow(&self, offset: usize, byte_count: usize) -> &[u8] {
        // SAFETY: `get_pointer` checks the range. The daemon does not change a published frame until the reader
        // releases it, which needs `&mut` access to the owner of this mapping.
        unsafe { std::slice::from_raw_parts(self.get_pointer(offset, byte_count), byte_count) }
    }

    /// Frees the whole pages of a data range in every process, except retained ones. They then read as zero.
    pub fn release(&mut self, range: Range<usize>) {
        let start = (HEADER_BYTES + range.start).next_multiple_of(RETAINED_FILE_BYTES);
        let end = (HEADER_BYTES + range.end).min(self.mapped_bytes) / RETAINED_FILE_BYTES * RETAINED_FILE_BYTES;
        self.remove_pages(start, end);
    }

    /// Frees the retained pages too, except the one with the header.
    pub fn release_retained_pages(&mut self) {
        self.remove_pages(rustix::param::page_size(), RETAINED_FILE_BYTES);
    }

    /// Takes page-aligned file offsets up to `mapped_bytes`.
    fn remove_pages(&mut self, start: usize, end: usize) {
        if start < end {
            // SAFETY: The range is page-aligned and inside the mapping, and `&mut self` excludes references into it.
            // After a failure the pages only stay allocated.
            let _ = unsafe { madvise(self.address.byte_add(start), end - start, MmapAdvise::MADV_REMOVE) };
        }
    }

    #[inline]
    fn get_pointer(&self, offset: usize, byte_count: usize) -> *mut u8 {
        let data_bytes = self.mapped_bytes - HEADER_BYTES;
        assert!(offset <= data_bytes && byte_count <= data_bytes - offset, "the range is outside the mapping");
        self.address.as_ptr().cast::<u8>().wrapping_add(HEADER_BYTES + offset)
    }
}

impl Drop for Mapping {
    fn drop(&mut self) {
        // SAFETY: The range is this mapping, and no reference into it outlives `self`.
        let _ = unsafe { munmap(self.address, self.mapped_bytes) };
    }
}
