//! Copies each host's result and histories to host 0, compressed with Zstandard.

use std::fs::File;
use std::io::{self, BufReader};
use std::net::{Shutdown, TcpStream};
use std::path::Path;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use anyhow::{Context, Result, ensure};

use super::{CONCURRENT_HOST_COUNT, HostGroup};
use crate::channel::{read_message, write_message};
use crate::host_result::{HostResult, format_history_name};
use crate::parallel::run_in_parallel;

const COMPRESSION_LEVEL: i32 = 3;
const HOSTS_PER_PROGRESS_LINE: usize = 100;

impl HostGroup {
    /// On host 0, writes the files of every other host to `directory`. On the others, sends those files.
    pub fn collect_files(mut self, own_result: &HostResult, directory: &Path, is_quiet: bool) -> Result<()> {
        if self.own_index > 0 {
            return send_files(&mut self.links[0].1, own_result, directory)
                .context("cannot send the histories to host 0");
        }
        let (start_time, received_count) = (Instant::now(), AtomicUsize::new(0));
        run_in_parallel(self.links.iter(), CONCURRENT_HOST_COUNT, |(index, stream)| {
            receive_files(stream, *index, directory)
                .with_context(|| format!("cannot receive the histories of host {index}"))?;
            let count = received_count.fetch_add(1, Ordering::Relaxed) + 1;
            if !is_quiet && (count.is_multiple_of(HOSTS_PER_PROGRESS_LINE) || count == self.links.len()) {
                eprintln!("received the histories of {count} hosts in {} ms", start_time.elapsed().as_millis());
            }
            Ok(())
        })
    }
}

fn send_files(stream: &mut TcpStream, result: &HostResult, directory: &Path) -> Result<()> {
    let mut encoder = zstd::Encoder::new(&*stream, COMPRESSION_LEVEL)?;
    write_message(&mut encoder, result)?;
    for generator_index in 0..result.outcomes.len() {
        let mut file = File::open(directory.join(format_history_name(result.host_index, generator_index)))?;
        write_message(&mut encoder, &file.metadata()?.len())?;
        io::copy(&mut file, &mut encoder)?;
    }
    encoder.finish()?;
    stream.shutdown(Shutdown::Write)?;
    // The acknowledgement, so that this host reports success only once host 0 has the files.
    read_message(stream)
}

/// File names are derived here, and never taken from the peer.
fn receive_files(mut stream: &TcpStream, host_index: usize, directory: &Path) -> Result<()> {
    let mut decoder = BufReader::with_capacity(1 << 18, zstd::Decoder::new(stream)?);
    let result: HostResult = read_message(&mut decoder)?;
    ensure!(result.host_index == host_index, "the result is that of host {}", result.host_index);
    for generator_index in 0..result.outcomes.len() {
        let length: u64 = read_message(&mut decoder)?;
        let mut file = File::create(directory.join(format_history_name(host_index, generator_index)))?;
        let copied_length = io::copy(&mut io::Read::take(&mut decoder, length), &mut file)?;
        ensure!(copied_length == length, "a history ends after {copied_length} of {length} bytes");
    }
    result.write_file(directory)?;
    write_message(&mut stream, &())
}
