//! What arrives on a WebSocket that has agreed on compression.

use crate::{Target, cluster::RUNTIME};
use flotilla_websocket::{Deflater, Inflater, Inflow};
use futures::StreamExt;
use tokio_tungstenite::{
    WebSocketStream,
    tungstenite::protocol::{
        Role, WebSocketConfig,
        frame::{
            Frame, FrameHeader,
            coding::{Control, Data, OpCode},
        },
    },
};

const MOST_BYTES: usize = 10_000;

/// Its messages must be the same however the bytes are cut, and none may pass the limit.
pub const SOCKET: Target = Target {
    name: "socket",
    seeds,
    run: |input| {
        let [whole, cut] = [4096, 15].map(|piece| RUNTIME.block_on(messages(input, piece)));
        assert_eq!(whole, cut);
        assert!(whole.iter().all(|message| message.len() <= MOST_BYTES));
        !whole.is_empty()
    },
};

/// Up to the first that ends the socket.
async fn messages(input: &[u8], piece: usize) -> Vec<Vec<u8>> {
    let config = WebSocketConfig::default().read_buffer_size(piece);
    let config = config.max_frame_size(Some(MOST_BYTES)).max_message_size(Some(MOST_BYTES));
    let inflow = Inflow::new(tokio::io::join(input, tokio::io::sink()), true);
    let mut socket = WebSocketStream::from_raw_socket(inflow, Role::Server, Some(config)).await;
    let (mut inflater, mut messages) = (Inflater::default(), Vec::new());
    while let Some(Ok(message)) = socket.next().await {
        if !(message.is_text() || message.is_binary()) {
            continue;
        }
        let (data, was_compressed) = (message.into_data(), socket.get_mut().was_compressed());
        let opened = if was_compressed { inflater.inflate(&data, MOST_BYTES) } else { Ok(data.into()) };
        let Ok(opened) = opened else { break };
        messages.push(opened);
    }
    messages
}

fn seeds() -> Vec<Vec<u8>> {
    let frame = |opcode, is_final, rsv1, payload: Vec<u8>| {
        // With this mask, a change to a byte is the same change to the payload.
        let header = FrameHeader { opcode, is_final, rsv1, mask: Some([0; 4]), ..FrameHeader::default() };
        let mut bytes = Vec::new();
        Frame::from_payload(header, payload.into()).format(&mut bytes).unwrap();
        bytes
    };
    let seed = |length: usize| {
        let text = Vec::from_iter((0u64..).flat_map(|at| at.pow(3).to_string().into_bytes()).take(length));
        let (mut deflater, (start, end)) = (Deflater::default(), text.split_at(length / 2));
        let frames = [
            frame(OpCode::Data(Data::Text), false, true, deflater.deflate(start, false)),
            frame(OpCode::Control(Control::Ping), true, false, Vec::new()),
            frame(OpCode::Data(Data::Continue), true, false, deflater.deflate(end, true)),
            frame(OpCode::Data(Data::Text), true, false, b"{}".into()),
            frame(OpCode::Data(Data::Binary), true, true, deflater.deflate(&text, true)),
        ];
        frames.concat()
    };
    [0, 100, MOST_BYTES].map(seed).into()
}
