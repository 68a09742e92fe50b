//! The queue, its wake-up protocol, and what a client can do to the descriptors that it receives.

#[path = "support/operations.rs"]
mod operations;

use std::fs::File;
use std::os::fd::AsFd;
use std::os::unix::fs::{FileExt, MetadataExt};
use std::thread;

use nix::fcntl::{FcntlArg, OFlag, fcntl};
use nix::sys::epoll::{Epoll, EpollCreateFlags, EpollEvent, EpollFlags, EpollTimeout};
use ordercast_shm::queue::{QueueError, QueueReader, QueueWriter, create_queue_file};
use ordercast_shm::{StatusPage, Wakeup};
use proptest::prelude::*;

/// The header of a frame whose body is a `u64`.
const HEAD: [u8; 5] = [9, 0, 0, 0, 1];

fn create_queue(capacity_bytes: usize) -> (File, QueueWriter, QueueReader) {
    let file = File::from(create_queue_file("test", capacity_bytes).unwrap());
    let (writer, reader) = (QueueWriter::new(&file).unwrap(), QueueReader::new(&file).unwrap());
    (file, writer, reader)
}

fn read_number(reader: &mut QueueReader) -> u64 {
    let mut frame = Vec::new();
    reader.copy_frame(usize::MAX, &mut frame).unwrap();
    u64::from_le_bytes(frame[HEAD.len()..].try_into().unwrap())
}

fn register_wakeup(wakeup: &Wakeup) -> Epoll {
    let epoll = Epoll::new(EpollCreateFlags::EPOLL_CLOEXEC).unwrap();
    epoll.add(wakeup, EpollEvent::new(EpollFlags::EPOLLIN | EpollFlags::EPOLLET, 0)).unwrap();
    epoll
}

fn wait_for_edge(epoll: &Epoll, timeout_ms: u16) -> bool {
    epoll.wait(&mut [EpollEvent::empty()], EpollTimeout::from(timeout_ms)).unwrap() == 1
}

proptest! {
    #[test]
    fn queue_equals_its_model(program in prop::collection::vec(any::<u8>(), 0..1600)) {
        operations::check_operations(&program, false);
    }

    #[test]
    fn corrupt_queue_causes_no_panic(program in prop::collection::vec(any::<u8>(), 0..1600)) {
        operations::check_operations(&program, true);
    }
}

#[test]
fn concurrent_reader_misses_no_frame_and_no_wakeup() {
    const FRAME_COUNT: u64 = 300_000;
    let (_file, mut writer, mut reader) = create_queue(0);
    let wakeup = Wakeup::new().unwrap();
    let epoll = register_wakeup(&wakeup);
    thread::scope(|scope| {
        scope.spawn(|| {
            for number in 0..FRAME_COUNT {
                while writer.push(&HEAD, &number.to_le_bytes(), usize::MAX) == Err(QueueError::Full) {
                    thread::yield_now();
                }
                if writer.publish().unwrap() {
                    wakeup.signal();
                }
            }
        });
        for expected_number in 0..FRAME_COUNT {
            while !reader.poll_frame() {
                assert!(wait_for_edge(&epoll, 60_000), "no wake-up for frame {expected_number}");
            }
            assert_eq!(read_number(&mut reader), expected_number);
            reader.release_frames();
        }
    });
}

#[test]
fn close_separates_accepted_frames_from_failed_ones() {
    for close_after_count in 0..200 {
        let (_file, mut writer, mut reader) = create_queue(0);
        let sender = thread::spawn(move || {
            let mut accepted_count = 0u64;
            while !writer.is_closed() {
                if writer.push(&HEAD, &accepted_count.to_le_bytes(), usize::MAX).is_ok() {
                    accepted_count += u64::from(writer.publish().is_ok());
                }
            }
            accepted_count
        });
        let mut read_count = 0;
        loop {
            if read_count == close_after_count {
                reader.close();
            }
            if reader.poll_frame() {
                assert_eq!(read_number(&mut reader), read_count);
                read_count += 1;
            } else if reader.is_closed() {
                break;
            }
        }
        assert_eq!(read_count, sender.join().unwrap());
    }
}

#[test]
fn writer_signals_only_a_waiting_reader() {
    let (_file, mut writer, mut reader) = create_queue(0);
    let mut publish_frame = || writer.push(&HEAD, &[0; 8], usize::MAX).and_then(|()| writer.publish()).unwrap();
    assert_eq!([publish_frame(), publish_frame()], [true, false]);
    while reader.poll_frame() {
        read_number(&mut reader);
    }
    assert_eq!([publish_frame(), publish_frame()], [true, false]);
}

#[test]
fn queue_occupies_memory_only_for_its_backlog() {
    let (file, mut writer, mut reader) = create_queue(8 << 20);
    let get_allocated_bytes = || file.metadata().unwrap().blocks() * 512;
    let mut pass_frames = |writer: &mut QueueWriter, frame_count| {
        (0..frame_count).for_each(|_| writer.push(&HEAD, &[0; 8], usize::MAX).unwrap());
        writer.publish().unwrap();
        while reader.poll_frame() {
            read_number(&mut reader);
        }
    };
    (0..100_000).for_each(|_| pass_frames(&mut writer, 2));
    assert!(get_allocated_bytes() <= 64 << 10);
    pass_frames(&mut writer, 400_000);
    assert!(get_allocated_bytes() > 4 << 20 && writer.get_resident_bytes() > 4 << 20);
    writer.release_idle_pages();
    assert!(get_allocated_bytes() > 4 << 20, "a queue that was active keeps its pages");
    writer.release_idle_pages();
    assert!(get_allocated_bytes() <= 64 << 10 && writer.get_resident_bytes() == 0);
    (0..64).for_each(|_| writer.release_idle_pages());
    assert_eq!(get_allocated_bytes(), rustix::param::page_size() as u64);
}

#[test]
fn client_cannot_resize_a_queue_or_write_the_status_page() {
    let (file, ..) = create_queue(0);
    assert!(file.set_len(0).is_err() && file.set_len(1 << 30).is_err());
    let status_page = StatusPage::new().unwrap();
    assert!(QueueWriter::new(&status_page).is_err());
    assert!(File::from(status_page.as_fd().try_clone_to_owned().unwrap()).write_at(&[1], 8).is_err());
}

#[test]
fn signal_returns_after_the_peer_fills_the_counter_and_makes_it_blocking() {
    let wakeup = Wakeup::new().unwrap();
    nix::unistd::write(&wakeup, &(u64::MAX - 2).to_ne_bytes()).unwrap();
    fcntl(&wakeup, FcntlArg::F_SETFL(OFlag::empty())).unwrap();
    let epoll = register_wakeup(&wakeup);
    assert!(wait_for_edge(&epoll, 0) && !wait_for_edge(&epoll, 0));
    wakeup.signal();
    assert!(wait_for_edge(&epoll, 0));
}

/// Bug 116: the frames between a daemon and its clients have no checksum.
#[test]
#[should_panic(expected = "the reader returned a changed frame")]
fn frame_that_changes_in_the_queue_is_rejected() {
    let ((file, mut writer, mut reader), body) = (create_queue(0), b"original");
    writer.push(&HEAD, body, usize::MAX).unwrap();
    writer.publish().unwrap();
    let mut bytes = vec![0; file.metadata().unwrap().len() as usize];
    file.read_exact_at(&mut bytes, 0).unwrap();
    let offset = bytes.windows(body.len()).position(|window| window == body).unwrap();
    file.write_all_at(b"O", offset as u64).unwrap();
    assert!(reader.poll_frame());
    assert!(reader.copy_frame(usize::MAX, &mut Vec::new()).is_err(), "the reader returned a changed frame");
}
