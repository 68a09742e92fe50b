//! A descriptor's registration with the tokio runtime.
#![allow(unsafe_code)]

use std::io;
use std::os::fd::AsRawFd;

use tokio::io::Interest;
use tokio::io::unix::AsyncFd;

use crate::fork::ProcessToken;

#[derive(Debug)]
pub struct Registration<T: AsRawFd> {
    /// `None` only during the drop.
    descriptor: Option<AsyncFd<T>>,
    owner: ProcessToken,
}

impl<T: AsRawFd> Registration<T> {
    /// # Safety
    /// `descriptor` must stay open until the registration is dropped.
    pub unsafe fn new(descriptor: T) -> io::Result<Self> {
        let owner = ProcessToken::new()?;
        // SAFETY: The caller keeps the descriptor open.
        let descriptor = unsafe { AsyncFd::register_with_interest(descriptor, Interest::READABLE) }?;
        Ok(Self { descriptor: Some(descriptor), owner })
    }

    pub async fn wait_for_edge(&self) -> io::Result<()> {
        self.descriptor.as_ref().expect("only the drop takes the descriptor").readable().await?.clear_ready();
        Ok(())
    }
}

impl<T: AsRawFd> Drop for Registration<T> {
    fn drop(&mut self) {
        if self.owner.is_inherited() {
            // A child shares the runtime's epoll instance, so a deregistration would end the parent's wake-ups.
            std::mem::forget(self.descriptor.take());
        }
    }
}
