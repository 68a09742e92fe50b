//! Reads the counter that a hypervisor changes when it restores the host from a snapshot. See `journal/vm-generation.md`.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;
use std::ptr::{self, NonNull};

use anyhow::Context;
use rustix::mm::{MapFlags, ProtFlags, mmap, munmap};

/// Names a VMClock device, such as `/dev/vmclock0`.
const PATH_VARIABLE: &str = "ORDERCAST_VMCLOCK_PATH";
/// The layout of `struct vmclock_abi`, whose integers are little-endian.
const MAGIC: &[u8] = b"VCLK";
const FLAGS_OFFSET: usize = 24;
const COUNTER_PRESENT_FLAG: u64 = 1 << 8;
const COUNTER_OFFSET: usize = 104;
const STRUCTURE_BYTES: usize = 112;

pub(super) struct VmClock {
    structure: NonNull<u64>,
    pub initial_counter: u64,
}

#[allow(unsafe_code)]
// SAFETY: The mapping is read-only, and belongs to no thread.
unsafe impl Send for VmClock {}

#[allow(unsafe_code)]
impl VmClock {
    /// Returns `None` without [`PATH_VARIABLE`].
    pub fn from_environment() -> anyhow::Result<Option<Self>> {
        let Some(path) = std::env::var_os(PATH_VARIABLE) else { return Ok(None) };
        Self::map_device(path.as_ref()).map(Some).with_context(|| format!("cannot use {PATH_VARIABLE} = {path:?}"))
    }

    fn map_device(path: &Path) -> io::Result<Self> {
        let (mut file, mut bytes) = (File::open(path)?, [0; STRUCTURE_BYTES]);
        file.read_exact(&mut bytes)?;
        let read_field = |offset: usize| u64::from_le_bytes(*bytes[offset..].first_chunk().expect("the field fits"));
        if !bytes.starts_with(MAGIC) || read_field(FLAGS_OFFSET) & COUNTER_PRESENT_FLAG == 0 {
            return Err(io::Error::other("it is no VMClock device with a vm_generation_counter"));
        }
        // SAFETY: The kernel selects an unused address.
        let address = unsafe { mmap(ptr::null_mut(), STRUCTURE_BYTES, ProtFlags::READ, MapFlags::SHARED, &file, 0)? };
        let structure = NonNull::new(address.cast()).expect("a mapping has an address");
        Ok(Self { structure, initial_counter: read_field(COUNTER_OFFSET) })
    }

    /// The hypervisor changes the counter before the host runs again. It never repeats a value.
    #[inline]
    pub fn is_restored(&self) -> bool {
        // SAFETY: The field is aligned, and inside the mapping.
        u64::from_le(unsafe { self.structure.byte_add(COUNTER_OFFSET).read_volatile() }) != self.initial_counter
    }
}

impl Drop for VmClock {
    #[allow(unsafe_code)]
    fn drop(&mut self) {
        // SAFETY: This value owns the mapping.
        _ = unsafe { munmap(self.structure.as_ptr().cast(), STRUCTURE_BYTES) };
    }
}
