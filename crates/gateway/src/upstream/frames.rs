//! The client's end of a WebSocket in a tunnel. The library's would gather a long reply in one buffer, uncounted.

use crate::{clients::Charge, error::RpcError, render::Json};
use std::io;
use tokio::io::{AsyncRead, AsyncReadExt};
use tokio_tungstenite::tungstenite::protocol::frame::{
    FrameHeader,
    coding::{Control, Data, OpCode},
};

pub enum Incoming {
    Text(Json),
    /// The first fragment of a message that there was no room for.
    Skipped(Json, RpcError),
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

/// Reads a gateway's next message. A gateway ends each fragment on a whole character, and tells the length of a long
/// message first. One that does not fit is skipped, if its first fragment shows that it `may_be_skipped`.
pub async fn read(
    stream: &mut (impl AsyncRead + Unpin),
    charge: &mut Charge,
    may_be_skipped: impl Fn(&str) -> bool,
) -> io::Result<Incoming> {
    let (mut pieces, mut bytes, mut refusal) = (Vec::new(), 0, None);
    loop {
        let (first, payload) = read_frame(stream).await?;
        match OpCode::from(first & 0x0f) {
            OpCode::Data(_) if refusal.is_some() && !pieces.is_empty() => {}
            OpCode::Data(_) => {
                let piece = String::from_utf8(payload).map_err(io::Error::other)?;
                refusal.take_if(|_| !may_be_skipped(&piece));
                bytes += piece.len();
                pieces.push(piece);
                if refusal.is_none() {
                    charge.resize(charge.bytes().max(bytes));
                }
            }
            OpCode::Control(Control::Pong) => {
                if let Ok(length) = payload.try_into().map(u64::from_be_bytes) {
                    refusal = charge.try_grow(length as usize).err();
                }
                continue;
            }
            OpCode::Control(Control::Ping) => return Ok(Incoming::Ping),
            OpCode::Control(_) => return Ok(Incoming::Close),
        }
        if first & 0x80 != 0 {
            let text = Json::from_pieces(pieces);
            return Ok(match refusal {
                Some(refusal) => Incoming::Skipped(text, refusal),
                None => Incoming::Text(text),
            });
        }
    }
}

/// Its first byte, and its payload. That is a fragment at most, which counts among its stream's window.
async fn read_frame(stream: &mut (impl AsyncRead + Unpin)) -> io::Result<(u8, Vec<u8>)> {
    let [first, second] = stream.read_u16().await?.to_be_bytes();
    let length = match second {
        126 => stream.read_u16().await?.into(),
        127 => stream.read_u64().await? as usize,
        length => length.into(),
    };
    let mut payload = vec![0; length];
    stream.read_exact(&mut payload).await?;
    Ok((first, payload))
}
