//! Signs an index as it stands: one that release 0.6.0 wrote, or that another key has signed.

use super::{Entry, ROOT, SLOTS, level_folder};
use crate::{
    Index, Result,
    error::unless_lost,
    rows::{Party, Sorted, Term, Transaction},
    run::{Run, TOP_LEVEL},
    signature::Manifest,
};
use flotilla_protocol::codec;
use futures::{StreamExt, TryStreamExt, stream};

const AT_ONCE: usize = 32;

impl Index {
    /// Blocks. Gives how many entries and manifests it has signed. It leaves out any that are damaged.
    pub fn adopt(&self) -> Result<usize> {
        self.runtime.block_on(async {
            let mut count = 0;
            for folder in self.folder.list(&format!("{ROOT}/{SLOTS}")).await?.folders {
                count += self.adopt_all(&format!("{ROOT}/{SLOTS}/{folder}"), Entry::into_run).await?;
            }
            for level in 1..=TOP_LEVEL {
                count += self.adopt_all(&level_folder(level), |run: Run| run).await?;
            }
            Ok(count)
        })
    }

    async fn adopt_all<M: Manifest>(&self, folder: &str, run_of: fn(M) -> Run) -> Result<usize> {
        let adopt = async |name: &String| {
            let name = format!("{folder}/{name}");
            let (mut manifest, signer) = self.manifest::<M>(0, &name).await?;
            if signer == self.signer {
                return Ok(0);
            }
            let mut run = run_of(manifest.clone());
            self.hash_tails::<Transaction>(&mut run).await?;
            self.hash_tails::<Term>(&mut run).await?;
            self.hash_tails::<Party>(&mut run).await?;
            *manifest.files() = run.files;
            self.put_manifest(&name, manifest).await.map(|()| 1)
        };
        let names = self.folder.list(folder).await?.objects;
        let adopted = stream::iter(names.iter().filter(|name| !name.ends_with(".parquet"))).map(&adopt);
        let counts = adopted.buffer_unordered(AT_ONCE).map(unless_lost);
        counts.try_fold(0, async |sum, count| Ok(sum + count.unwrap_or(0))).await
    }

    async fn hash_tails<R: Sorted>(&self, run: &mut Run) -> Result<()> {
        let mut files = self.files::<R>(run)?.to_vec();
        for (nth, file) in files.iter_mut().enumerate() {
            file.tail_hash = Some(codec::hash_bytes(&self.read::<R>(run, nth, file.tail.clone()).await?));
        }
        run.files.insert(R::TABLE.into(), files);
        Ok(())
    }
}
