//! The payloads of compressed messages. No I/O.

use flate2::{Compress, Compression, Decompress, DecompressError, FlushCompress, FlushDecompress, Status};

/// Every flush ends so, and a message leaves it out.
const TAIL: [u8; 4] = [0, 0, 0xff, 0xff];

/// One direction of one socket. Messages refer to earlier ones, but a new one may take over between any two.
pub struct Deflater(Compress);

impl Default for Deflater {
    fn default() -> Self {
        Self(Compress::new(Compression::fast(), false))
    }
}

impl Deflater {
    /// The memory that one takes.
    pub const BYTES: usize = 384 << 10;

    /// Compresses a message's next fragment.
    pub fn deflate(&mut self, mut fragment: &[u8], is_last: bool) -> Vec<u8> {
        let mut out = Vec::new();
        while out.len() == out.capacity() {
            out.reserve(fragment.len() / 4 + 64);
            let before = self.0.total_in();
            self.0.compress_vec(fragment, &mut out, FlushCompress::Sync).expect("its stream never ends");
            fragment = &fragment[(self.0.total_in() - before) as usize..];
        }
        match (is_last, out.ends_with(&TAIL)) {
            (false, _) => {}
            (true, true) => out.truncate(out.len() - TAIL.len()),
            // There was nothing to flush, so the tail needs a block of its own.
            (true, false) => out.push(0),
        }
        out
    }
}

pub struct Inflater(Decompress);

#[derive(Debug, thiserror::Error)]
pub enum InflateError {
    #[error("the message is too long")]
    TooLong,
    #[error(transparent)]
    Malformed(#[from] DecompressError),
}

impl Default for Inflater {
    fn default() -> Self {
        Self(Decompress::new(false))
    }
}

impl Inflater {
    /// Forgets earlier messages.
    pub fn reset(&mut self) -> &mut Self {
        self.0.reset(false);
        self
    }

    /// It stops as soon as the message passes `most` bytes.
    pub fn inflate(&mut self, message: &[u8], most: usize) -> Result<Vec<u8>, InflateError> {
        let mut out = Vec::new();
        for mut input in [message, &TAIL] {
            while !input.is_empty() || out.len() == out.capacity() {
                if out.len() == out.capacity() {
                    let more = out.len().max(4 * message.len()).max(4 << 10);
                    out.reserve_exact(more.min(most + 1 - out.len()));
                }
                let before = self.0.total_in();
                let status = self.0.decompress_vec(input, &mut out, FlushDecompress::Sync)?;
                input = &input[(self.0.total_in() - before) as usize..];
                if out.len() > most {
                    return Err(InflateError::TooLong);
                } else if status == Status::StreamEnd {
                    self.reset();
                    return Ok(out);
                }
            }
        }
        Ok(out)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn messages_come_back_whole_through_fragments_and_new_deflaters() {
        let text = String::from_iter((0..9_000u64).map(|nth| format!("{:x},", nth.wrapping_pow(9))));
        let mut inflater = Inflater::default();
        for mut deflater in [Deflater::default(), Deflater::default()] {
            for (length, cut) in (0..700).map(|length| (length, length / 3)).chain([(9, 9), (text.len(), 70)])
            {
                let (start, end) = text.as_bytes()[..length].split_at(cut);
                let message = [deflater.deflate(start, false), deflater.deflate(end, true)].concat();
                assert!(inflater.inflate(&message, length).unwrap() == text.as_bytes()[..length], "{length}");
            }
        }
    }

    #[test]
    fn a_message_that_is_too_long_or_malformed_is_refused() {
        let zeros = Deflater::default().deflate(&[0; 100_000], true);
        assert!(matches!(Inflater::default().inflate(&zeros, 99_999), Err(InflateError::TooLong)));
        assert!(matches!(Inflater::default().inflate(&[0xff; 9], 99), Err(InflateError::Malformed(_))));
    }
}
