//! Lost packets: how soon connections resend them, and how many there are. Only Linux tells and allows either.

use flotilla_protocol::cluster::Role;
use parking_lot::Mutex;
use std::{
    collections::BTreeMap,
    io::{self, IoSlice},
    pin::Pin,
    sync::Arc,
    task::{Context, Poll},
    time::Duration,
};
use tokio::{
    io::{AsyncRead, AsyncWrite, ReadBuf},
    net::TcpStream,
    time::Instant,
};

const COUNT_INTERVAL: Duration = Duration::from_millis(200);

/// Packets that had data. The counts wrap.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Packets {
    pub sent: u32,
    /// It falls again when a packet turns out to have been resent needlessly.
    pub lost: i32,
}

impl Packets {
    pub fn since(self, earlier: Self) -> Self {
        Self { sent: self.sent.wrapping_sub(earlier.sent), lost: self.lost.wrapping_sub(earlier.lost) }
    }

    fn add(&mut self, more: Self) {
        *self = Self { sent: self.sent.wrapping_add(more.sent), lost: self.lost.wrapping_add(more.lost) };
    }
}

/// What a gateway has sent on the connections that it opened. Clones share it.
#[derive(Clone, Default)]
pub struct Losses(Arc<Mutex<BTreeMap<Role, Packets>>>);

impl Losses {
    pub fn towards(&self, role: Role) -> Packets {
        self.0.lock().get(&role).copied().unwrap_or_default()
    }

    pub(crate) fn count(&self, stream: TcpStream, to: Role) -> Counted {
        Counted { stream, losses: self.clone(), to, last: (Instant::now(), Packets::default()) }
    }
}

/// It asks the kernel for its counts now and then, as it writes.
pub(crate) struct Counted {
    stream: TcpStream,
    losses: Losses,
    to: Role,
    last: (Instant, Packets),
}

impl Counted {
    fn for_writing(&mut self) -> Pin<&mut TcpStream> {
        let now = Instant::now();
        if now >= self.last.0 + COUNT_INTERVAL {
            let packets = kernel::packets(&self.stream).unwrap_or(self.last.1);
            self.losses.0.lock().entry(self.to).or_default().add(packets.since(self.last.1));
            self.last = (now, packets);
        }
        Pin::new(&mut self.stream)
    }
}

impl AsyncRead for Counted {
    fn poll_read(self: Pin<&mut Self>, cx: &mut Context<'_>, into: &mut ReadBuf<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_read(cx, into)
    }
}

impl AsyncWrite for Counted {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context<'_>, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.get_mut().for_writing().poll_write(cx, bytes)
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context<'_>,
        slices: &[IoSlice<'_>],
    ) -> Poll<io::Result<usize>> {
        self.get_mut().for_writing().poll_write_vectored(cx, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.stream.is_write_vectored()
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_flush(cx)
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context<'_>) -> Poll<io::Result<()>> {
        Pin::new(&mut self.get_mut().stream).poll_shutdown(cx)
    }
}

#[cfg(target_os = "linux")]
#[expect(unsafe_code, reason = "no library wraps these options")]
pub(crate) mod kernel {
    use super::{Packets, TcpStream};
    use libc::{IPPROTO_TCP, TCP_INFO, c_int, socklen_t, tcp_info};
    use std::os::fd::AsRawFd;

    /// Linux waits at least 200 ms to resend a packet that nothing follows, which is twice what a whole receipt may take.
    /// The wait still grows with the round trip and its variance. Kernels before 6.15 lack the option, and keep their own.
    pub fn resend_soon(stream: &TcpStream) {
        const TCP_RTO_MIN_US: c_int = 45;
        // The least that a kernel with 100 ticks a second takes.
        let (micros, length): (c_int, _) = (20_000, size_of::<c_int>() as socklen_t);
        // SAFETY: the value is as long as stated.
        unsafe {
            libc::setsockopt(
                stream.as_raw_fd(),
                IPPROTO_TCP,
                TCP_RTO_MIN_US,
                (&raw const micros).cast(),
                length,
            )
        };
    }

    pub fn packets(stream: &TcpStream) -> Option<Packets> {
        // SAFETY: it has only integers.
        let (mut info, mut length): (tcp_info, _) =
            (unsafe { std::mem::zeroed() }, size_of::<tcp_info>() as socklen_t);
        // SAFETY: the kernel writes no more than the stated length.
        let status = unsafe {
            libc::getsockopt(stream.as_raw_fd(), IPPROTO_TCP, TCP_INFO, (&raw mut info).cast(), &mut length)
        };
        let lost = info.tcpi_total_retrans.wrapping_sub(info.tcpi_dsack_dups).cast_signed();
        // Kernels before 4.19 leave out the needless resends.
        let is_whole = length as usize >= std::mem::offset_of!(tcp_info, tcpi_dsack_dups) + size_of::<u32>();
        (status == 0 && is_whole).then_some(Packets { sent: info.tcpi_data_segs_out, lost })
    }
}

#[cfg(not(target_os = "linux"))]
pub(crate) mod kernel {
    pub fn resend_soon(_: &super::TcpStream) {}

    pub fn packets(_: &super::TcpStream) -> Option<super::Packets> {
        None
    }
}
