//! Fetching what may be too large for one message. Each request has its own time limit, and the whole has none.

use bytes::Bytes;
use flotilla_protocol::rpc::shard::{Page, Parts, Piece, StoredPart};
use futures::{StreamExt, TryStreamExt, stream};

const PIECES_AT_ONCE: usize = 4;
/// Room for more pieces than this is not set aside on a node's word.
const MOST_RESERVED: usize = 256;

/// Joins `first` to the pieces after it, which `ask` fetches by number.
pub async fn join_pieces<E, F: Future<Output = Result<Piece, E>>>(
    first: Piece,
    ask: impl FnMut(usize) -> F,
) -> Result<Bytes, E> {
    if first.count <= 1 {
        return Ok(first.bytes);
    }
    let mut rest = stream::iter(1..first.count).map(ask).buffered(PIECES_AT_ONCE);
    let mut whole = Vec::from(first.bytes);
    whole.reserve_exact(whole.len() * (first.count - 1).min(MOST_RESERVED));
    while let Some(piece) = rest.try_next().await? {
        whole.extend_from_slice(&piece.bytes);
    }
    Ok(whole.into())
}

/// All the parts that `request` names. `ask` fetches one page.
pub async fn join_pages<E, F: Future<Output = Result<Page, E>>>(
    mut request: Parts,
    ask: impl Fn(Parts) -> F,
) -> Result<Vec<StoredPart>, E> {
    let mut parts = Vec::new();
    loop {
        let page = ask(request.clone()).await?;
        parts.extend(page.parts);
        match page.next.filter(|next| next > request.frames.start()) {
            Some(next) => request.frames = next..=*request.frames.end(),
            None => return Ok(parts),
        }
    }
}
