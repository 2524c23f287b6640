//! The client's end of a WebSocket in a tunnel. The library's would gather a long reply in one buffer, uncounted.

use crate::{clients::Charge, render::Json};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt};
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
pub async fn read(stream: &mut (impl AsyncRead + Unpin), charge: &mut Charge) -> io::Result<Incoming> {
    let mut pieces = Vec::new();
    loop {
        let [first, second] = stream.read_u16().await?.to_be_bytes();
        let length = match second {
            126 => stream.read_u16().await?.into(),
            127 => stream.read_u64().await? as usize,
            length => length.into(),
        };
        charge.resize(charge.bytes() + length);
        let mut payload = vec![0; length];
        stream.read_exact(&mut payload).await?;
        match OpCode::from(first & 0x0f) {
            OpCode::Data(_) => pieces.push(String::from_utf8(payload).map_err(io::Error::other)?),
            OpCode::Control(Control::Ping) => return Ok(Incoming::Ping),
            OpCode::Control(_) => return Ok(Incoming::Close),
        }
        if first & 0x80 != 0 {
            return Ok(Incoming::Text(Json::from_pieces(pieces)));
        }
    }
}
