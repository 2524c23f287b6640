//! The client's end of a WebSocket in a tunnel. The library's would gather a long reply in one buffer, uncounted.

use crate::{clients::Charge, limits, render::Json};
use std::io;
use tokio::{
    io::{AsyncRead, AsyncReadExt},
    time::timeout,
};
use tokio_tungstenite::tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Control, Data, OpCode},
};

pub enum Incoming {
    Text(Json),
    Ping,
    Close,
}

pub fn text(payload: &[u8]) -> Vec<u8> {
    frame(OpCode::Data(Data::Text), payload)
}

pub fn pong() -> Vec<u8> {
    frame(OpCode::Control(Control::Pong), &[])
}

fn frame(opcode: OpCode, payload: &[u8]) -> Vec<u8> {
    // Masks protect proxies, and a tunnel has none.
    let (header, length) =
        (FrameHeader { opcode, mask: Some([0; 4]), ..FrameHeader::default() }, payload.len());
    let mut frame = Vec::with_capacity(header.len(length as u64) + length);
    header.format(length as u64, &mut frame).expect("writing to memory cannot fail");
    frame.extend_from_slice(payload);
    frame
}

/// Reads a gateway's next message, and counts it as it comes. A gateway ends each fragment on a whole character.
///
/// It fails if even the beats stop, since nothing else tells of a connection that was lost on the way.
pub async fn read(stream: &mut (impl AsyncRead + Unpin), charge: &mut Charge) -> io::Result<Incoming> {
    let mut pieces = Vec::new();
    loop {
        let (first, payload) = timeout(limits::FEED_STALL, read_frame(stream, charge)).await??;
        match OpCode::from(first & 0x0f) {
            OpCode::Data(_) => pieces.push(String::from_utf8(payload).map_err(io::Error::other)?),
            OpCode::Control(Control::Pong) => continue,
            OpCode::Control(Control::Ping) => return Ok(Incoming::Ping),
            OpCode::Control(_) => return Ok(Incoming::Close),
        }
        if first & 0x80 != 0 {
            return Ok(Incoming::Text(Json::from_pieces(pieces)));
        }
    }
}

/// Its first byte, and its payload.
async fn read_frame(stream: &mut (impl AsyncRead + Unpin), charge: &mut Charge) -> io::Result<(u8, Vec<u8>)> {
    let [first, second] = stream.read_u16().await?.to_be_bytes();
    let length = match second {
        126 => stream.read_u16().await?.into(),
        127 => stream.read_u64().await? as usize,
        length => length.into(),
    };
    charge.resize(charge.bytes() + length);
    let mut payload = vec![0; length];
    stream.read_exact(&mut payload).await?;
    Ok((first, payload))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::rpc::{clients, wire::Wire};
    use std::{future::poll_fn, task::Poll};

    #[tokio::test(start_paused = true)]
    async fn a_tunnel_lasts_while_it_is_idle_and_fails_once_it_is_silent() {
        let connection = clients().admit([10, 0, 0, 1].into()).unwrap();
        let (ours, mut theirs) = tokio::io::duplex(1 << 10);
        let (mut wire, mut charge) = (Wire::open(ours, &connection).await.with_beats(), connection.charge(0));
        let served = poll_fn(|cx| if wire.write(cx).is_ok() { Poll::Pending } else { Poll::Ready(()) });
        tokio::select! {
            _ = read(&mut theirs, &mut charge) => panic!("an idle tunnel was given up"),
            served = timeout(10 * limits::FEED_STALL, served) => assert!(served.is_err()),
        }
        let silence = timeout(2 * limits::FEED_STALL, read(&mut theirs, &mut charge)).await;
        assert!(silence.is_ok_and(|read| read.is_err()), "a silent tunnel was kept");
    }
}
