//! A traced frame's memory, its input and its last callee's output.
//!
//! Usually every offset is pinned, so the tracer knows where each byte came from, and the program needs no memory at all.
//! A frame with joins cannot know what earlier fragments wrote. It uses [real memory](calls::Memory), at any offset.

use super::{
    Unsupported,
    frame::Frame,
    graph::{Graph, ZERO},
    held::Held,
};
use crate::{
    calls::{self, Effect, Load},
    program::{Byte, COSTS, Code, Pure, Reg, word_at},
};

const MAX_MEMORY: usize = 64 << 10;
/// Clearing this many bytes takes about as long as tracing one.
const CLEARED_BYTES: usize = 64;

pub enum Memory {
    Traced(Vec<Byte>),
    Real(Real),
}

pub struct Real {
    bytes: calls::Memory,
    /// Whether it may have grown since that was last paid for.
    is_owed: bool,
    held: Held,
}

impl Memory {
    pub fn real(graph: &mut Graph) -> Self {
        graph.budget.spend(calls::Memory::FRAME_BYTES / CLEARED_BYTES);
        Self::Real(Real {
            bytes: calls::Memory::new(calls::Memory::FRAME_BYTES),
            is_owed: false,
            held: Held::new(32),
        })
    }
}

impl Real {
    fn load_word(&mut self, graph: &mut Graph, offset: Reg) -> Result<Reg, Unsupported> {
        if let Some(word) = self.held.get([ZERO, offset]) {
            return Ok(word);
        }
        let bytes = self.bytes.reach(&graph.value(offset), 32).ok_or(Unsupported::TooLong)?;
        let word = graph.use_memory(Code::Load, [offset, ZERO], word_at(bytes, 0));
        self.is_owed = true;
        self.held.insert([ZERO, offset], word);
        Ok(word)
    }

    fn store_word(&mut self, graph: &mut Graph, offset: Reg, word: Reg) -> Result<(), Unsupported> {
        let value = graph.value(word);
        self.bytes
            .store(Some(graph.value(offset)), &value.to_be_bytes::<32>())
            .ok_or(Unsupported::TooLong)?;
        graph.use_memory(Code::Store, [offset, word], value);
        self.is_owed |= self.held.get([ZERO, offset]).is_none();
        self.held.overwrite(graph, offset);
        self.held.insert([ZERO, offset], word);
        Ok(())
    }
}

/// The last callee's output.
pub enum Returned {
    /// Only real memory has it.
    Kept,
    Traced(Vec<Byte>),
}

/// A range of memory whose length is pinned.
#[derive(Clone, Copy)]
pub struct Span {
    offset: Reg,
    pub len: usize,
}

impl Frame<'_> {
    /// Real memory grows to hold it only once it is read, written or [reserved](Self::reserve).
    pub fn span(&mut self, graph: &mut Graph, offset: Reg, len: Reg) -> Result<Span, Unsupported> {
        let len: usize = graph.pin(len).saturating_to();
        if len > MAX_MEMORY {
            return Err(Unsupported::TooLong);
        }
        graph.budget.spend(len);
        if let (Memory::Traced(bytes), 1..) = (&mut self.memory, len) {
            let start: usize = graph.pin(offset).saturating_to();
            let end = start.checked_add(len).filter(|end| *end <= MAX_MEMORY).ok_or(Unsupported::TooLong)?;
            if end > bytes.len() {
                graph.budget.spend(end - bytes.len());
                let words = end.div_ceil(32);
                self.meter.charge(COSTS.memory_cost(words) - COSTS.memory_cost(bytes.len() / 32));
                bytes.resize(32 * words, Byte::ZERO);
            }
        }
        Ok(Span { offset: if len == 0 { ZERO } else { offset }, len })
    }

    pub fn reserve(&mut self, graph: &mut Graph, Span { offset, len }: Span) -> Result<(), Unsupported> {
        if self.has_joins() && len > 0 {
            self.load(graph, Load::Memory { offset, len: len as u32, skip: 0 })?;
        }
        Ok(())
    }

    pub fn read(&mut self, graph: &mut Graph, Span { offset, len }: Span) -> Result<Vec<Byte>, Unsupported> {
        match &mut self.memory {
            Memory::Traced(bytes) => Ok(bytes[graph.value(offset).to()..][..len].to_vec()),
            // The first word's load stops the run if a later one's offset could wrap.
            Memory::Real(real) if len.is_multiple_of(32) => {
                (0..len).step_by(32).try_fold(Vec::new(), |mut bytes, skip| {
                    let skip = graph.number(skip as u64);
                    let offset = graph.binary(Pure::Add, offset, skip);
                    let word = real.load_word(graph, offset)?;
                    bytes.extend(graph.node(word).bytes);
                    Ok(bytes)
                })
            }
            Memory::Real(_) => {
                self.load_bytes(graph, len, |skip| Load::Memory { offset, len: len as u32, skip })
            }
        }
    }

    /// Fills as much of the span as there are bytes for.
    pub fn write(&mut self, graph: &mut Graph, span: Span, new: &[Byte]) -> Result<(), Unsupported> {
        let new = &new[..span.len.min(new.len())];
        match &mut self.memory {
            Memory::Traced(bytes) => bytes[graph.value(span.offset).to()..][..new.len()].copy_from_slice(new),
            Memory::Real(_) if new.is_empty() => {}
            Memory::Real(real) => match new.try_into().map(|word| graph.assemble(word)) {
                Ok(word) => real.store_word(graph, span.offset, word)?,
                Err(_) => self.store(graph, Some(span.offset), new)?,
            },
        }
        Ok(())
    }

    pub fn memory_size(&mut self, graph: &mut Graph) -> Result<Reg, Unsupported> {
        match &self.memory {
            Memory::Traced(bytes) => Ok(graph.number(bytes.len() as u64)),
            Memory::Real(..) => self.load(graph, Load::Size),
        }
    }

    /// This must come before anything that looks at the meter.
    pub fn pay_for_memory(&mut self, graph: &mut Graph) -> Result<(), Unsupported> {
        if let Memory::Real(Real { is_owed, .. }) = &mut self.memory
            && std::mem::take(is_owed)
        {
            let gas = self.load(graph, Load::Owed)?;
            self.meter.charge_node(graph, gas);
        }
        Ok(())
    }

    pub fn input(&mut self, graph: &mut Graph, offset: Reg, len: usize) -> Result<Vec<Byte>, Unsupported> {
        if self.has_joins() && graph.known(offset).is_none() {
            return self.load_bytes(graph, len, |skip| Load::Input { offset, skip });
        }
        Ok(padded(self.message.input.iter().copied().skip(graph.pin(offset).saturating_to()), len))
    }

    pub fn returned_size(&mut self, graph: &mut Graph) -> Result<Reg, Unsupported> {
        match &self.returned {
            Returned::Traced(bytes) => Ok(graph.number(bytes.len() as u64)),
            Returned::Kept => self.load(graph, Load::ReturnedSize),
        }
    }

    pub fn returned(&mut self, graph: &mut Graph, offset: Reg, len: usize) -> Result<Vec<Byte>, Unsupported> {
        let (start, size) = (graph.pin(offset).saturating_to::<usize>(), self.returned_size(graph)?);
        let end = graph.number(start.saturating_add(len) as u64);
        match &self.returned {
            _ if graph.less(size, end) => Err(Unsupported::Halt),
            Returned::Traced(bytes) => Ok(bytes[start..][..len].to_vec()),
            Returned::Kept => {
                self.load_bytes(graph, len, |skip| Load::Returned { skip: start as u32 + skip })
            }
        }
    }

    /// Leaves nothing about memory that the next fragment could not find out.
    pub fn settle(&mut self, graph: &mut Graph) -> Result<(), Unsupported> {
        if let Returned::Traced(bytes) = std::mem::replace(&mut self.returned, Returned::Kept) {
            self.store(graph, None, &bytes)?;
        }
        self.real().held.clear();
        self.real().is_owed = true;
        Ok(())
    }

    pub fn has_joins(&self) -> bool {
        matches!(self.memory, Memory::Real(..))
    }

    fn real(&mut self) -> &mut Real {
        let Memory::Real(real) = &mut self.memory else { unreachable!("the frame has joins") };
        real
    }

    fn load(&mut self, graph: &mut Graph, load: Load) -> Result<Reg, Unsupported> {
        let Real { bytes, is_owed, .. } = self.real();
        *is_owed |= matches!(load, Load::Memory { .. });
        let word =
            bytes.load(load, &graph.calldata, &graph.value(load.offset())).ok_or(Unsupported::TooLong)?;
        let bits = if matches!(load, Load::ReturnedSize | Load::Size | Load::Owed) { 64 } else { 256 };
        Ok(graph.emit_one(Effect::Load(load), word, bits))
    }

    fn load_bytes(
        &mut self,
        graph: &mut Graph,
        len: usize,
        load: impl Fn(u32) -> Load,
    ) -> Result<Vec<Byte>, Unsupported> {
        let mut bytes = Vec::with_capacity(len);
        for skip in (0..len).step_by(32) {
            let word = self.load(graph, load(skip as u32))?;
            bytes.extend((0..32).map(|at| Byte::Of(word, at)).take(len - skip));
        }
        Ok(bytes)
    }

    fn store(&mut self, graph: &mut Graph, offset: Option<Reg>, bytes: &[Byte]) -> Result<(), Unsupported> {
        let (real, values) = (self.real(), Vec::from_iter(bytes.iter().map(|byte| graph.byte_value(*byte))));
        real.bytes.store(offset.map(|reg| graph.value(reg)), &values).ok_or(Unsupported::TooLong)?;
        if offset.is_some() {
            real.is_owed = true;
            real.held.clear();
        }
        let template = graph.template(bytes);
        graph.emit(Effect::Store((offset, template).into()), []);
        Ok(())
    }
}

/// The first `len` bytes, with zeros after the last.
pub fn padded(bytes: impl Iterator<Item = Byte>, len: usize) -> Vec<Byte> {
    bytes.chain(std::iter::repeat(Byte::ZERO)).take(len).collect()
}
