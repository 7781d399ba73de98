//! A watchdog timer: one thread sleeps on it, and another keeps putting it off without waking the first.

pub use self::platform::Watchdog;

#[cfg(target_os = "linux")]
mod platform {
    use std::io;
    use std::time::Duration;

    use rustix::time::{
        Itimerspec, TimerfdClockId, TimerfdFlags, TimerfdTimerFlags, Timespec, timerfd_create,
        timerfd_settime,
    };
    use tokio::net::unix::pipe;

    /// The kernel's timer is read like a pipe, and has something to read once it has expired.
    pub struct Watchdog(pipe::Receiver);

    impl Watchdog {
        /// For the current runtime to wait on.
        pub fn new() -> io::Result<Self> {
            let flags = TimerfdFlags::NONBLOCK | TimerfdFlags::CLOEXEC;
            let timer = timerfd_create(TimerfdClockId::Monotonic, flags)?;
            pipe::Receiver::from_owned_fd_unchecked(timer).map(Self)
        }

        /// It also forgets an expiry that nobody has waited for.
        pub fn put_off(&self, span: Duration) -> io::Result<()> {
            let it_value = Timespec::try_from(span).map_err(io::Error::other)?;
            let once = Itimerspec { it_value, it_interval: Timespec::default() };
            timerfd_settime(&self.0, TimerfdTimerFlags::empty(), &once)?;
            Ok(())
        }

        pub async fn expired(&self) {
            while self.0.readable().await.is_ok() && self.0.try_read(&mut [0; 8]).is_err() {}
        }
    }
}

#[cfg(not(target_os = "linux"))]
mod platform {
    use std::io;
    use std::time::Duration;

    pub enum Watchdog {}

    impl Watchdog {
        pub fn new() -> io::Result<Self> {
            Err(io::ErrorKind::Unsupported.into())
        }

        pub fn put_off(&self, _: Duration) -> io::Result<()> {
            match *self {}
        }

        pub async fn expired(&self) {
            match *self {}
        }
    }
}
