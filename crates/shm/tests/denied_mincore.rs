//! A queue's reader under a system call filter that denies `mincore`.

use std::fs::File;
use std::os::unix::fs::FileExt;

use nix::libc::{self, sock_filter, sock_fprog};
use ordercast_shm::queue::{QueueReader, create_queue_file};

/// Makes `mincore` fail with `EPERM` in this thread.
#[expect(unsafe_code, reason = "no dependency wraps seccomp")]
fn deny_mincore() {
    let build_instruction = |code: u32, jf, k| sock_filter { code: code as u16, jt: 0, jf, k };
    let mut instructions = [
        build_instruction(libc::BPF_LD | libc::BPF_W | libc::BPF_ABS, 0, 0),
        build_instruction(libc::BPF_JMP | libc::BPF_JEQ, 1, libc::SYS_mincore as u32),
        build_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ERRNO | libc::EPERM as u32),
        build_instruction(libc::BPF_RET, 0, libc::SECCOMP_RET_ALLOW),
    ];
    let program = sock_fprog { len: instructions.len() as u16, filter: instructions.as_mut_ptr() };
    // SAFETY: The first call takes only integers, and the second copies `program`, which points to `instructions`.
    let results = unsafe {
        [
            libc::prctl(libc::PR_SET_NO_NEW_PRIVS, 1usize, 0usize, 0usize, 0usize),
            libc::prctl(libc::PR_SET_SECCOMP, libc::SECCOMP_MODE_FILTER as usize, &raw const program),
        ]
    };
    assert_eq!(results, [0, 0]);
}

/// Bug 2006.
#[test]
fn unwritten_pages_count_although_mincore_fails() {
    const FRAME_BYTES: u32 = 1 << 20;
    let file = File::from(create_queue_file("test", 4 << 20).unwrap());
    let mut reader = QueueReader::new(&file).unwrap();
    // This publishes a frame, and writes only its length.
    file.write_all_at(&(FRAME_BYTES - 4).to_le_bytes(), 64).unwrap();
    file.write_all_at(&u64::from(FRAME_BYTES).to_ne_bytes(), 0).unwrap();
    deny_mincore();
    assert!(reader.poll_frame());
    reader.copy_frame(usize::MAX, &mut Vec::new()).unwrap();
    assert!(reader.get_unwritten_bytes() > FRAME_BYTES as usize / 2, "{} bytes count", reader.get_unwritten_bytes());
}
