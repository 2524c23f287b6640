//! The values of one traced run, as a graph in which equal expressions are one node.
//!
//! Each node has the value that it took in this run, and says where each of its bytes comes from. Masks,
//! shifts and trips through memory only rearrange bytes, so a word that is packed, copied and unpacked
//! comes back as the node that it was and costs the program nothing.

use super::budget::{Budget, STEP};
use crate::{
    calls::Effect,
    program::{Byte, Code, Field, Input, OP_NANOS, Op, Pure, Reg, Template, runs},
    routine::Known,
};
use alloy_primitives::{
    Bytes, U256, keccak256,
    map::{HashMap, HashSet},
};
use std::array;

pub type Word = [Byte; 32];

pub const ZERO: Reg = 0;
pub const ONE: Reg = 1;
const USUAL_NODES: usize = 384;

pub struct Node {
    /// `None` for a constant.
    pub op: Option<Op>,
    pub value: U256,
    pub bytes: Word,
    /// No value of this node is longer.
    pub bits: usize,
    /// Whether a guard has settled its value, and whether one has settled its truth.
    is_pinned: bool,
    is_guarded: bool,
}

impl Node {
    fn constant(value: U256) -> Self {
        Self {
            op: None,
            value,
            bytes: value.to_be_bytes().map(Byte::Const),
            bits: value.bit_len(),
            is_pinned: false,
            is_guarded: false,
        }
    }

    pub fn known(&self) -> Known {
        Known::new(self.bits, self.op.is_none().then_some(self.value))
    }
}

pub struct Graph {
    /// In the order made, which is a valid order to compute them in.
    pub nodes: Vec<Node>,
    /// What each [`Code::Keccak`] hashes.
    pub hashed: Vec<Template>,
    /// What each [`Code::Effect`] does.
    pub effects: Vec<Effect>,
    /// Offsets in the transaction's data that decided a pinned value.
    pub structural: HashSet<u16>,
    pub calldata: Bytes,
    pub budget: Budget,
    constants: HashMap<U256, Reg>,
    by_op: HashMap<Op, Reg>,
    by_bytes: HashMap<Word, Reg>,
    by_preimage: HashMap<Template, Reg>,
    /// Where [`Self::mark_structural`] has been, and at which depth.
    marked: HashSet<(Reg, u8)>,
}

impl Graph {
    pub fn new(calldata: Bytes, budget: Budget) -> Self {
        let mut graph = Self {
            nodes: Vec::with_capacity(USUAL_NODES),
            hashed: Vec::new(),
            effects: Vec::new(),
            structural: HashSet::default(),
            calldata,
            budget,
            constants: HashMap::with_capacity_and_hasher(USUAL_NODES / 2, Default::default()),
            by_op: HashMap::with_capacity_and_hasher(USUAL_NODES / 2, Default::default()),
            by_bytes: HashMap::default(),
            by_preimage: HashMap::default(),
            marked: HashSet::default(),
        };
        graph.constant(U256::ZERO);
        graph.constant(U256::ONE);
        graph
    }

    pub fn node(&self, reg: Reg) -> &Node {
        &self.nodes[usize::from(reg)]
    }

    pub fn value(&self, reg: Reg) -> U256 {
        self.node(reg).value
    }

    /// The node's value, if it is the same for every transaction that gets this far.
    pub fn known(&self, reg: Reg) -> Option<U256> {
        let node = self.node(reg);
        (node.op.is_none() || node.is_pinned).then_some(node.value)
    }

    pub fn constant(&mut self, value: U256) -> Reg {
        let next = self.next_reg();
        *self.constants.entry(value).or_insert_with(|| {
            self.nodes.push(Node::constant(value));
            next
        })
    }

    pub fn number(&mut self, value: u64) -> Reg {
        self.constant(U256::from(value))
    }

    pub fn input(&mut self, input: Input, value: U256) -> Reg {
        let bits = match input {
            Input::Signer | Input::To => 160,
            Input::Home | Input::Declared | Input::Gas | Input::Timestamp | Input::Number => 64,
            Input::Value | Input::GasPrice | Input::Prepaid | Input::NonceSlot | Input::Prevrandao => 256,
        };
        self.intern(Code::Input(input), [ZERO; 3], 0, value, bits)
    }

    pub fn open(&mut self, access: u16) {
        self.intern(Code::Open, [ZERO; 3], access, U256::ZERO, 256);
    }

    pub fn listed(&mut self, access: u16, listed: bool) -> Reg {
        self.intern(Code::Listed, [ZERO; 3], access, U256::from(listed), 1)
    }

    pub fn observe(&mut self, access: u16, field: Field, value: U256) -> Reg {
        self.intern(Code::Observe(field), [ZERO; 3], access, value, 256)
    }

    /// Each result comes with its length in bits.
    pub fn emit<const N: usize>(&mut self, effect: Effect, results: [(U256, usize); N]) -> [Reg; N] {
        let (first, bits) = results.first().copied().unwrap_or_default();
        let first = self.intern(Code::Effect, [ZERO; 3], self.effects.len() as u16, first, bits);
        self.effects.push(effect);
        array::from_fn(|at| if at == 0 { first } else { self.given(results[at].0, results[at].1) })
    }

    pub fn emit_one(&mut self, effect: Effect, result: U256, bits: usize) -> Reg {
        self.emit(effect, [(result, bits)])[0]
    }

    /// A [`Code::Load`] that gives `word`, or a [`Code::Store`]. Each is a node of its own.
    pub fn use_memory(&mut self, code: Code, [offset, value]: [Reg; 2], word: U256) -> Reg {
        self.intern(code, [offset, value, ZERO], self.next_reg(), word, 256)
    }

    /// Like [`Self::keccak`], but two words are hashed straight from their registers.
    pub fn hash(&mut self, bytes: &[Byte]) -> Reg {
        match bytes.as_chunks() {
            (&[first, second], []) if bytes.iter().any(|byte| byte.as_const().is_none()) => {
                let [a, b] = [first, second].map(|word| self.assemble(word));
                let hash = keccak256([a, b].map(|word| self.value(word).to_be_bytes::<32>()).as_flattened());
                self.intern(Code::HashPair, [a, b, ZERO], 0, hash.into(), 256)
            }
            _ => self.keccak(bytes),
        }
    }

    pub fn given(&mut self, value: U256, bits: usize) -> Reg {
        self.intern(Code::Given, [ZERO; 3], self.next_reg(), value, bits)
    }

    pub fn returned(&mut self, output: Reg, offset: u16, value: U256) -> Reg {
        self.intern(Code::Returned, [output, ZERO, ZERO], offset, value, 256)
    }

    /// One that the program will keep.
    pub fn template(&mut self, bytes: &[Byte]) -> Template {
        let template = Template::new(bytes);
        self.budget.keep(&template);
        template
    }

    pub fn keccak(&mut self, bytes: &[Byte]) -> Reg {
        let preimage = Template::new(bytes);
        if let Some(&reg) = self.by_preimage.get(&preimage) {
            return reg;
        }
        let concrete: Vec<u8> = bytes.iter().map(|byte| self.byte_value(*byte)).collect();
        let hash = keccak256(concrete).into();
        if preimage.as_const().is_some() {
            return self.constant(hash);
        }
        let reg = self.intern(Code::Keccak, [ZERO; 3], self.hashed.len() as u16, hash, 256);
        self.budget.keep(&preimage);
        self.hashed.push(preimage.clone());
        self.by_preimage.insert(preimage, reg);
        reg
    }

    pub fn byte_value(&self, byte: Byte) -> u8 {
        match byte {
            Byte::Const(byte) => byte,
            Byte::Calldata(offset) => self.calldata[usize::from(offset)],
            Byte::Of(reg, place) => self.value(reg).byte(31 - usize::from(place)),
        }
    }

    pub fn unary(&mut self, pure: Pure, a: Reg) -> Reg {
        self.apply(pure, [a, ZERO, ZERO])
    }

    pub fn binary(&mut self, pure: Pure, a: Reg, b: Reg) -> Reg {
        self.apply(pure, [a, b, ZERO])
    }

    pub fn apply(&mut self, pure: Pure, args: [Reg; 3]) -> Reg {
        self.budget.spend(pure.nanos() / OP_NANOS);
        let mut args =
            args.map(|arg| if self.node(arg).is_pinned { self.constant(self.value(arg)) } else { arg });
        if args.iter().all(|arg| self.node(*arg).op.is_none()) {
            return self.constant(self.compute(pure, args));
        }
        if matches!(pure, Pure::Add | Pure::AddGas | Pure::Mul | Pure::Eq | Pure::And | Pure::Or | Pure::Xor)
        {
            args[..2].sort_by_key(|arg| (self.node(*arg).op.is_none(), *arg));
        }
        self.simplify(pure, args).unwrap_or_else(|| self.unsimplified(pure, args))
    }

    /// The low 160 bits.
    pub fn address(&mut self, word: Reg) -> Reg {
        let mut bytes = self.node(word).bytes;
        bytes[..12].fill(Byte::ZERO);
        self.assemble(bytes)
    }

    /// The node that has these bytes.
    pub fn assemble(&mut self, bytes: Word) -> Reg {
        let fixed = U256::from_be_bytes(bytes.map(|byte| byte.as_const().unwrap_or(0)));
        match bytes[31] {
            _ if bytes.iter().all(|byte| byte.as_const().is_some()) => return self.constant(fixed),
            Byte::Of(reg, 31) if self.node(reg).bytes == bytes => return reg,
            _ => {}
        }
        if let Some(&reg) = self.by_bytes.get(&bytes) {
            return reg;
        }
        let mut word = self.constant(fixed);
        for (offset, run) in runs(&bytes).filter(|(_, run)| run[0].as_const().is_none()) {
            let piece = self.piece(offset, run);
            word = if word == ZERO { piece } else { self.unsimplified(Pure::Or, [word, piece, ZERO]) };
        }
        let node = &mut self.nodes[usize::from(word)];
        node.bytes = bytes;
        node.bits = node.bits.min(8 * (32 - bytes.iter().take_while(|byte| **byte == Byte::ZERO).count()));
        self.by_bytes.insert(bytes, word);
        word
    }

    /// Guards that the node is zero, or is not, as in this run. Returns whether it is not.
    pub fn truth(&mut self, reg: Reg) -> bool {
        let holds = !self.value(reg).is_zero();
        if let Some(Op { code: Code::Pure(Pure::IsZero), args, .. }) = self.node(reg).op {
            self.truth(args[0]);
        } else if self.known_truth(reg).is_none() {
            let (code, args) = match self.operands_of(Pure::Lt, reg) {
                Some(args) => (if holds { Code::ExpectLess } else { Code::ExpectAtLeast }, args),
                None => (if holds { Code::ExpectNonZero } else { Code::ExpectZero }, [reg, ZERO, ZERO]),
            };
            self.intern(code, args, 0, U256::ZERO, 256);
            self.nodes[usize::from(reg)].is_guarded = true;
        }
        holds
    }

    pub fn known_truth(&self, reg: Reg) -> Option<bool> {
        match self.node(reg).op {
            Some(Op { code: Code::Pure(Pure::IsZero), args, .. }) => {
                self.known_truth(args[0]).map(|holds| !holds)
            }
            _ => (self.known(reg).is_some() || self.node(reg).is_guarded).then(|| !self.value(reg).is_zero()),
        }
    }

    /// Guards whether two nodes are equal, and says if they are.
    pub fn same(&mut self, a: Reg, b: Reg) -> bool {
        let equal = self.binary(Pure::Eq, a, b);
        self.truth(equal)
    }

    /// Guards how two nodes compare. Returns whether `a < b`.
    pub fn less(&mut self, a: Reg, b: Reg) -> bool {
        let less = self.binary(Pure::Lt, a, b);
        self.truth(less)
    }

    /// Guards that the node has this run's value, and returns it.
    pub fn pin(&mut self, reg: Reg) -> U256 {
        let value = self.value(reg);
        if self.known(reg).is_none() {
            // A node of its own, so that traces which pin other values here still number theirs alike.
            let expected = self.next_reg();
            self.nodes.push(Node::constant(value));
            self.intern(Code::ExpectEqual, [reg, expected, ZERO], 0, U256::ZERO, 256);
            self.mark_structural(reg, 8);
            self.nodes[usize::from(reg)].is_pinned = true;
        }
        value
    }

    /// Notes the data that an offset or a length was computed from, looking back at most `depth` operations.
    fn mark_structural(&mut self, reg: Reg, depth: u8) {
        use Pure::{Add, And, Div, Mul, Shl, Shr, Sub};
        let mut ahead = vec![(reg, depth)];
        while let Some((reg, depth)) = ahead.pop() {
            let Node { op: Some(op), bytes, .. } = *self.node(reg) else { continue };
            if !self.marked.insert((reg, depth)) {
                continue;
            }
            self.budget.spend(STEP * bytes.len());
            let mut opaque = false;
            for (_, run) in runs(&bytes) {
                match run[0] {
                    Byte::Const(_) => {}
                    Byte::Calldata(offset) => self.structural.extend(offset..offset + run.len() as u16),
                    Byte::Of(source, _) if source == reg => opaque = true,
                    Byte::Of(source, _) => ahead.push((source, depth.saturating_sub(1))),
                }
            }
            if opaque && depth > 0 && matches!(op.code, Code::Pure(Add | Sub | Mul | Div | And | Shl | Shr)) {
                ahead.extend(op.operands().iter().map(|operand| (*operand, depth - 1)));
            }
        }
    }

    /// A word that has `run` at `offset` and zeros elsewhere.
    fn piece(&mut self, offset: usize, run: &[Byte]) -> Reg {
        let (source, place) = match run[0] {
            Byte::Of(source, place) => (source, usize::from(place)),
            Byte::Calldata(first) => {
                let start = usize::from(first).saturating_sub(offset);
                (self.calldata_word(start), usize::from(first) - start)
            }
            Byte::Const(_) => unreachable!("constant runs are not pieces"),
        };
        let distance = self.number(8 * offset.abs_diff(place) as u64);
        let shift = if offset < place { Pure::Shl } else { Pure::Shr };
        let moved = if offset == place { source } else { self.unsimplified(shift, [distance, source, ZERO]) };
        let kept = |at: usize| (offset..offset + run.len()).contains(&at);
        let source_bytes = self.node(source).bytes;
        let stray = |at: usize| {
            let from = (at + place).checked_sub(offset).and_then(|from| source_bytes.get(from));
            !kept(at) && from.is_some_and(|byte| *byte != Byte::ZERO)
        };
        if !(0..32).any(stray) {
            return moved;
        }
        let mask =
            self.constant(U256::from_be_bytes::<32>(array::from_fn(|at| if kept(at) { 0xff } else { 0 })));
        self.unsimplified(Pure::And, [moved, mask, ZERO])
    }

    fn calldata_word(&mut self, start: usize) -> Reg {
        let len = self.calldata.len();
        let bytes: Word =
            array::from_fn(
                |at| if start + at < len { Byte::Calldata((start + at) as u16) } else { Byte::ZERO },
            );
        let value = U256::from_be_bytes(bytes.map(|byte| self.byte_value(byte)));
        let reg = self.intern(Code::Calldata, [ZERO; 3], start as u16, value, 256);
        self.nodes[usize::from(reg)].bytes = bytes;
        reg
    }

    pub(super) fn bits(&self, reg: Reg) -> usize {
        self.node(reg).bits
    }

    fn compute(&self, pure: Pure, args: [Reg; 3]) -> U256 {
        let [a, b, c] = args.map(|arg| self.value(arg));
        pure.apply(&a, &b, &c)
    }

    fn unsimplified(&mut self, pure: Pure, args: [Reg; 3]) -> Reg {
        let [a, b, c] = args.map(|arg| self.bits(arg));
        let shift = self.known(args[0]).map(|shift| shift.saturating_to::<usize>().min(256));
        let bits = match pure {
            Pure::Lt | Pure::SLt | Pure::Eq | Pure::IsZero | Pure::MulFits => 1,
            Pure::Add => a.max(b) + 1,
            Pure::Mul => a + b,
            Pure::Div => a,
            Pure::And | Pure::Mod => a.min(b),
            Pure::Or | Pure::Xor => a.max(b),
            Pure::Shl => shift.map_or(256, |shift| b + shift),
            Pure::Shr => b.saturating_sub(shift.unwrap_or(0)),
            Pure::AddGas | Pure::SubGas | Pure::Forward | Pure::StoreCost | Pure::StoreRefund => 64,
            Pure::Select => b.max(c),
            _ => 256,
        };
        self.intern(Code::Pure(pure), args, 0, self.compute(pure, args), bits.min(256))
    }

    fn intern(&mut self, code: Code, args: [Reg; 3], imm: u16, value: U256, bits: usize) -> Reg {
        let out = self.next_reg();
        let op = Op { code, out: ZERO, args, imm };
        *self.by_op.entry(op).or_insert_with(|| {
            let zeros = 32 - bits.div_ceil(8).max(1);
            let bytes = array::from_fn(|at| if at < zeros { Byte::ZERO } else { Byte::Of(out, at as u8) });
            self.nodes.push(Node {
                op: Some(Op { out, ..op }),
                value,
                bytes,
                bits,
                is_pinned: false,
                is_guarded: false,
            });
            out
        })
    }

    fn next_reg(&self) -> Reg {
        Reg::try_from(self.nodes.len()).expect("the tracer stops long before registers run out")
    }
}
