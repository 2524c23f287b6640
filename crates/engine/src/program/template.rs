//! Byte strings of a fixed length whose contents come from registers and the transaction's data.

use super::{Reg, Words};
use alloy_primitives::{Bytes, bytes::BytesMut};
use std::hash::{Hash, Hasher};

const BLOCK_BYTES: usize = 4 << 10;

/// Where one byte comes from.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Byte {
    Const(u8),
    /// An offset in the transaction's data.
    Calldata(u16),
    /// A place in a register, counted from the most significant byte.
    Of(Reg, u8),
}

/// One integer hashes several times faster than a tag and fields would.
impl Hash for Byte {
    #[inline(always)]
    fn hash<H: Hasher>(&self, hasher: &mut H) {
        hasher.write_u32(match *self {
            Self::Const(byte) => byte.into(),
            Self::Calldata(offset) => u32::from(offset) << 16 | 0x100,
            Self::Of(reg, place) => u32::from(reg) << 16 | 0x200 | u32::from(place),
        });
    }
}

impl Byte {
    pub const ZERO: Self = Self::Const(0);

    /// Whether `next` is the following byte of the same source.
    pub fn runs_into(&self, next: &Self) -> bool {
        match (*self, *next) {
            (Self::Const(_), Self::Const(_)) => true,
            (Self::Calldata(offset), Self::Calldata(next)) => offset + 1 == next,
            (Self::Of(reg, place), Self::Of(next_reg, next)) => reg == next_reg && place + 1 == next,
            _ => false,
        }
    }

    pub fn as_calldata(self) -> Option<u16> {
        if let Self::Calldata(offset) = self { Some(offset) } else { None }
    }

    pub fn as_const(self) -> Option<u8> {
        if let Self::Const(byte) = self { Some(byte) } else { None }
    }
}

/// Splits bytes into runs from one source, each with its offset.
pub fn runs(bytes: &[Byte]) -> impl Iterator<Item = (usize, &[Byte])> {
    bytes.chunk_by(Byte::runs_into).scan(0, |offset, run| {
        *offset += run.len();
        Some((*offset - run.len(), run))
    })
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Hash)]
pub struct Template {
    /// The constant bytes, with zeros where the patches go.
    base: Bytes,
    patches: Vec<Patch>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
struct Patch {
    offset: u32,
    len: u16,
    first: Byte,
}

impl Template {
    pub fn new(bytes: &[Byte]) -> Self {
        let patches = runs(bytes).filter(|(_, run)| run[0].as_const().is_none()).map(|(offset, run)| Patch {
            offset: offset as u32,
            len: run.len() as u16,
            first: run[0],
        });
        Self {
            base: bytes.iter().map(|byte| byte.as_const().unwrap_or(0)).collect(),
            patches: patches.collect(),
        }
    }

    pub fn as_const(&self) -> Option<&[u8]> {
        self.patches.is_empty().then_some(&self.base)
    }

    pub fn len(&self) -> usize {
        self.base.len()
    }

    pub fn patches(&self) -> usize {
        self.patches.len()
    }

    /// How much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>() + self.base.len() + size_of_val(&self.patches[..])
    }

    pub fn visit(&mut self, visit: &mut impl FnMut(&mut Reg)) {
        for patch in &mut self.patches {
            if let Byte::Of(reg, _) = &mut patch.first {
                visit(reg);
            }
        }
    }

    pub fn regs(&self) -> impl Iterator<Item = Reg> {
        self.patches
            .iter()
            .filter_map(|patch| if let Byte::Of(reg, _) = patch.first { Some(reg) } else { None })
    }

    #[inline]
    pub fn append(&self, out: &mut Vec<u8>, regs: &impl Words, calldata: &[u8]) {
        let start = out.len();
        out.extend_from_slice(&self.base);
        self.patch(&mut out[start..], regs, calldata);
    }

    #[inline]
    fn patch(&self, out: &mut [u8], regs: &impl Words, calldata: &[u8]) {
        for patch in &self.patches {
            let len = usize::from(patch.len);
            let target = &mut out[patch.offset as usize..][..len];
            match patch.first {
                Byte::Const(_) => {}
                Byte::Calldata(offset) => copy(target, &calldata[offset.into()..][..len]),
                Byte::Of(reg, place) => copy(target, &regs[reg].to_be_bytes::<32>()[place.into()..][..len]),
            }
        }
    }
}

/// Copies words and addresses without a call.
#[inline(always)]
fn copy(target: &mut [u8], source: &[u8]) {
    match source.len() {
        32 => target[..32].copy_from_slice(&source[..32]),
        20 => target[..20].copy_from_slice(&source[..20]),
        _ => target.copy_from_slice(source),
    }
}

/// Cuts the byte strings of many receipts from one allocation, which lives as long as any of them.
#[derive(Default)]
pub struct Arena(BytesMut);

impl Arena {
    pub fn copy(&mut self, bytes: &[u8]) -> Bytes {
        if bytes.is_empty() {
            return Bytes::new();
        }
        if self.0.capacity() < bytes.len() {
            self.0 = BytesMut::with_capacity(bytes.len().max(BLOCK_BYTES));
        }
        self.0.extend_from_slice(bytes);
        self.0.split().freeze().into()
    }
}
