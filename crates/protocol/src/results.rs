//! An entry's output and logs in one allocation, where an [`Entry`](crate::Entry) takes two for each log.

use crate::{Log, LogView};
use alloy_primitives::{Address, B256, FixedBytesSliceExt};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Results {
    output_bytes: usize,
    /// The output, and then each log's [head](Self::head), topics and data. Bytes are padded to whole words.
    words: Box<[B256]>,
}

impl Results {
    pub(crate) fn new(output_bytes: usize, words: &[B256]) -> Self {
        Self { output_bytes, words: words.into() }
    }

    /// A log's address, its number of topics and the length of its data.
    pub(crate) fn head(address: Address, topics: usize, data_bytes: usize) -> B256 {
        let mut head = address.into_word();
        head[..4].copy_from_slice(&(topics as u32).to_le_bytes());
        head[4..8].copy_from_slice(&(data_bytes as u32).to_le_bytes());
        head
    }

    pub fn of(output: &[u8], logs: &[Log]) -> Self {
        let mut words = Vec::from_iter(output.chunks(32).map(B256::right_padding_from));
        for Log { address, topics, data } in logs {
            words.push(Self::head(*address, topics.len(), data.len()));
            words.extend(topics);
            words.extend(data.chunks(32).map(B256::right_padding_from));
        }
        Self { output_bytes: output.len(), words: words.into() }
    }

    pub fn output(&self) -> &[u8] {
        &self.words.as_flattened()[..self.output_bytes]
    }

    pub fn logs(&self) -> impl Iterator<Item = LogView<'_>> + Clone {
        let mut rest = &self.words[self.output_bytes.div_ceil(32)..];
        std::iter::from_fn(move || {
            let head = rest.split_off_first()?;
            let [topics, data_bytes] = [0, 1].map(|nth| u32::from_le_bytes(head.as_chunks().0[nth]) as usize);
            let (topics, data) = (rest.split_off(..topics)?, rest.split_off(..data_bytes.div_ceil(32))?);
            Some(LogView {
                address: Address::from_word(*head),
                topics,
                data: &data.as_flattened()[..data_bytes],
            })
        })
    }
}
