//! Writes a journal's batches.
//!
//! A sync that lengthens a file must also write the file system's own records, and takes two or three times as long. So
//! zeros are written ahead of small batches, which then overwrite them. Large ones would pay for twice their bytes.

use super::{Files, MAX_BATCH, PREFIX_BYTES, Place, Prefix, Tail, Write};
use bytes::Bytes;
use futures::FutureExt;
use std::io;
use tokio::{sync::mpsc, time::Instant};

static ZEROS: [u8; 256 << 10] = [0; _];
/// Zeros are written only if they make room for this many more batches like the last.
const BATCHES_AHEAD: u64 = 8;
const PAGE_BYTES: u64 = 4096;

/// No more than the segment had before this batch, so that a short one stays short.
fn zeros_after(start: u64, end: u64) -> u64 {
    let zeros = start.min(ZEROS.len() as u64) / PAGE_BYTES * PAGE_BYTES;
    if zeros >= BATCHES_AHEAD * (end - start) { zeros } else { 0 }
}

/// Waits until some of the writes may go, and takes those. `None` once there will be no more.
async fn next_batch(queue: &mut mpsc::Receiver<Write>, held: &mut Vec<Write>) -> Option<Vec<Write>> {
    if held.is_empty() && queue.recv_many(held, MAX_BATCH).await == 0 {
        return None;
    }
    if let Some(after) = held[0].after.take() {
        after.await;
    }
    held.extend(std::iter::from_fn(|| queue.try_recv().ok()).take(MAX_BATCH - held.len()));
    let must_wait = |write: &mut Write| {
        write.after.take_if(|after| after.now_or_never().is_some());
        write.after.is_some()
    };
    let later = held.iter_mut().position(must_wait).map(|first| held.split_off(first));
    Some(std::mem::replace(held, later.unwrap_or_default()))
}

impl Files {
    pub(super) async fn write_batches(
        self,
        mut queue: mpsc::Receiver<Write>,
        mut tail: Tail,
        segment_bytes: u64,
    ) -> io::Result<()> {
        let sync_time = metrics::histogram!("flotilla_log_sync_seconds", "journal" => self.name);
        let (mut held, mut file_bytes) = (Vec::new(), tail.end);
        while let Some(writes) = next_batch(&mut queue, &mut held).await {
            if tail.end >= segment_bytes || writes.iter().any(|write| write.new_segment) {
                if file_bytes > tail.end {
                    self.disk.truncate(self.file(tail.segment), tail.end).await?;
                }
                (tail, file_bytes) = (Tail::empty(tail.segment + 1), 0);
            }
            if tail.end == 0 {
                self.disk.write(self.file(tail.segment), 0, vec![tail.head()]).await?;
                tail.end = PREFIX_BYTES;
            }
            let Tail { segment, ref mut end, salt } = tail;
            let (batch, mut chunks, mut waiting) = (*end, Vec::new(), Vec::new());
            for Write { label, data, done, .. } in writes {
                let (length, checksum) = (data.len() as u32, crc32fast::hash(&data));
                let place = Place { segment, offset: *end + PREFIX_BYTES, length, checksum };
                chunks.extend([Prefix { batch, label, place }.encode(salt), data]);
                waiting.push((done, place));
                *end = place.end();
            }
            if *end > file_bytes {
                let zeros = zeros_after(batch, *end);
                chunks.push(Bytes::from_static(&ZEROS[..zeros as usize]));
                file_bytes = *end + zeros;
            }
            let started = Instant::now();
            self.disk.write(self.file(segment), batch, chunks).await?;
            sync_time.record(started.elapsed());
            waiting.into_iter().for_each(|(done, place)| done(place));
        }
        Ok(())
    }
}
