//! The check that the property test and the fuzzer share.

use std::collections::VecDeque;
use std::fs::File;
use std::os::unix::fs::FileExt;

use ordercast_shm::queue::{QueueError, QueueReader, QueueWriter, create_queue_file};
use ordercast_wire::frame::write_frame;

const MAX_BODY_BYTES: usize = u16::MAX as usize;
const LIMIT_BYTES: usize = 3 * MAX_BODY_BYTES;

/// Interprets each four bytes of `program` as one operation on a queue.
///
/// Until an operation overwrites a part of the file, the queue must equal a `VecDeque`, and take any frame within its
/// limit. After that, both sides may fail, but neither may panic or access memory outside the file.
pub fn check_operations(program: &[u8], allows_corruption: bool) {
    let file = File::from(create_queue_file("test", LIMIT_BYTES + MAX_BODY_BYTES + 5).unwrap());
    let (mut writer, mut reader) = (QueueWriter::new(&file).unwrap(), QueueReader::new(&file).unwrap());
    let mut expected_frames = VecDeque::<Vec<u8>>::new();
    let (mut published_count, mut is_corrupt, mut frame) = (0, false, Vec::new());
    for (index, &[operation, low, high, value]) in program.as_chunks::<4>().0.iter().enumerate() {
        let argument = usize::from(u16::from_le_bytes([low, high]));
        match operation % 16 {
            0..=5 => {
                let mut frame = Vec::new();
                let body_bytes = if value % 4 == 0 { argument % 64 } else { argument };
                write_frame(&mut frame, value, |output| output.resize(output.len() + body_bytes, index as u8 | 1));
                let result = writer.push(&frame[..3], &frame[3..], LIMIT_BYTES);
                let total_bytes = expected_frames.iter().map(Vec::len).sum::<usize>() + frame.len();
                let expected_result = if total_bytes <= LIMIT_BYTES { Ok(()) } else { Err(QueueError::Full) };
                assert!(is_corrupt || result == expected_result, "{result:?} at {total_bytes} bytes");
                expected_frames.extend(result.is_ok().then_some(frame));
            }
            6..=8 => {
                assert!(writer.publish().is_ok() || is_corrupt);
                published_count = expected_frames.len();
            }
            9..=13 => {
                let has_frame = reader.poll_frame();
                assert!(is_corrupt || has_frame == (published_count > 0));
                let result = has_frame.then(|| reader.copy_frame(MAX_BODY_BYTES + 5, &mut frame));
                reader.release_frames();
                if has_frame && !is_corrupt {
                    assert!(result == Some(Ok(())) && Some(&frame) == expected_frames.pop_front().as_ref());
                    published_count -= 1;
                }
                assert!(frame.len() <= MAX_BODY_BYTES + 5);
            }
            15 if allows_corruption => {
                is_corrupt = true;
                let offset = if operation & 0x10 == 0 { argument % 72 } else { argument };
                file.write_all_at(&[value], offset as u64).unwrap();
                if operation == 0xff {
                    reader.close();
                }
            }
            _ if value % 2 == 0 => writer.release_unused_pages(),
            _ => (0..value).for_each(|_| writer.release_idle_pages()),
        }
    }
}
