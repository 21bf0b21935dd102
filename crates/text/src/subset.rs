//! The statements and scopes that MiniJinja runs as Jinja does. A template with any other is refused.
//!
//! Invariant: nothing is accepted by default. [`python`](super::python) does the same for filters,
//! tests, methods and operators, once they are reached. `tests/manual/random_templates.py` compares
//! what is accepted with Jinja.

use std::collections::BTreeSet;

use minijinja::machinery::ast::{BinOpKind, Call, CallArg, Expr, ForLoop, Macro, Stmt};

use super::TextError;

type Names<'a> = BTreeSet<&'a str>;
type Checked = Result<(), TextError>;

/// Up to here a float holds every integer.
pub(super) const EXACT_MAX: i64 = 1 << 53;
const LOOP_ATTRIBUTES: &str =
    "index index0 revindex revindex0 first last length depth depth0 previtem nextitem";
/// Names with a meaning of their own in Jinja: anywhere, and in a macro.
const RESERVED: [&str; 2] =
    ["loop self super range dict namespace lipsum cycler joiner", "varargs kwargs caller"];

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Template,
    Loop,
    RecursiveLoop,
    /// A loop's `if`.
    Condition,
    Macro,
    With,
}

struct Scope<'a> {
    kind: Kind,
    parameters: Names<'a>,
    /// What it has set so far, what it has named itself, and what scopes inside it have read.
    set: Names<'a>,
    named: Names<'a>,
    read_inside: Names<'a>,
    /// How many `if` are open.
    branches: usize,
    /// The attributes of namespaces that it, or a scope inside it, has changed.
    changed: Names<'a>,
}

#[derive(Default)]
struct Walk<'a> {
    scopes: Vec<Scope<'a>>,
    hidden: Names<'a>,
    macros: Names<'a>,
    namespaces: Names<'a>,
    /// What is read from the outermost scope, and not called.
    values: Names<'a>,
    /// The attributes that the latest loop's `if` reads, those that any does, and those that macros change.
    tested: Names<'a>,
    ever_tested: Names<'a>,
    changed_by_macros: Names<'a>,
}

/// What a template is refused for only in some runs.
pub(super) struct Barred<'a> {
    /// Variables that it must not be given. It reads each in an inner scope and sets it further down,
    /// which in Jinja hides the given one.
    pub hidden: Names<'a>,
    /// Macros that it must not come to use as values.
    pub macros: Names<'a>,
    /// Names that may hold a namespace, which it must not come to use as a value. A namespace is the
    /// only thing that a template can change, so then none can come to hold itself.
    pub namespaces: Names<'a>,
}

pub(super) fn check<'a>(template: &Stmt<'a>) -> Result<Barred<'a>, TextError> {
    let mut walk = Walk::default();
    walk.statement(template)?;
    refuse_late_test(&walk.ever_tested, &walk.changed_by_macros)?;
    Ok(Barred {
        hidden: walk.hidden,
        macros: &walk.macros & &walk.values,
        namespaces: walk.namespaces,
    })
}

pub(super) fn unsupported<T>(what: &str) -> Result<T, TextError> {
    Err(TextError::Template(format!("it has {what}, which is not supported")))
}

pub(super) fn is_among(names: &str, name: &str) -> bool {
    names.split(' ').any(|it| it == name)
}

/// Jinja asks a loop's `if` before each round, and MiniJinja before the first.
fn refuse_late_test(tested: &Names, changed: &Names) -> Checked {
    let both = tested.intersection(changed).next();
    both.map_or(Ok(()), |it| unsupported(&format!("a loop whose `if` reads `{it}` as it changes")))
}

fn is_name(expression: &Expr, name: &str) -> bool {
    matches!(expression, Expr::Var(it) if it.id == name)
}

fn is_large(expression: &Expr) -> bool {
    let is_small = |it: i64| (-EXACT_MAX..=EXACT_MAX).contains(&it);
    expression.as_const().is_some_and(|it| it.is_integer() && !it.as_i64().is_some_and(is_small))
}

fn names<'a>(target: &Expr<'a>) -> Result<Vec<&'a str>, TextError> {
    match target {
        Expr::Var(it) => Ok(vec![it.id]),
        Expr::List(all) => all.items.iter().try_fold(vec![], |a, b| Ok([a, names(b)?].concat())),
        _ => unsupported("an attribute among several things that are set"),
    }
}

impl<'a> Walk<'a> {
    fn scope(&mut self) -> &mut Scope<'a> {
        self.scopes.last_mut().expect("the template is one")
    }

    /// Gives the attributes that were changed there.
    fn inside(
        &mut self,
        kind: Kind,
        parameters: &[&'a str],
        walk: impl FnOnce(&mut Self) -> Checked,
    ) -> Result<Names<'a>, TextError> {
        let parameters = parameters.iter().copied().collect();
        let [set, named, read_inside, changed] = Default::default();
        self.scopes.push(Scope { kind, parameters, set, named, read_inside, branches: 0, changed });
        walk(self)?;
        Ok(self.scopes.pop().map(|it| it.changed).unwrap_or_default())
    }

    fn body(&mut self, body: &[Stmt<'a>]) -> Checked {
        body.iter().try_for_each(|it| self.statement(it))
    }

    fn statement(&mut self, statement: &Stmt<'a>) -> Checked {
        let kind = self.scopes.last().map(|it| it.kind);
        match statement {
            Stmt::Template(it) => {
                self.inside(Kind::Template, &[], |walk| walk.body(&it.children)).map(drop)
            }
            Stmt::EmitRaw(_) => Ok(()),
            Stmt::EmitExpr(it) => self.expression(&it.expr),
            Stmt::IfCond(it) => {
                self.expression(&it.expr)?;
                self.scope().branches += 1;
                self.body(&it.true_body)?;
                self.body(&it.false_body)?;
                self.scope().branches -= 1;
                Ok(())
            }
            // It is refused once it is reached.
            Stmt::AutoEscape(_) => Ok(()),
            _ if kind == Some(Kind::RecursiveLoop) => {
                unsupported("a statement other than `if` in a recursive loop")
            }
            Stmt::ForLoop(it) => self.for_loop(it),
            Stmt::Break(_) | Stmt::Continue(_) if kind == Some(Kind::Loop) => Ok(()),
            Stmt::Break(_) | Stmt::Continue(_) => unsupported("`break` or `continue` in a block"),
            Stmt::Set(it) => {
                match (&it.target, &it.expr) {
                    (Expr::Var(name), Expr::Call(call)) if is_name(&call.expr, "namespace") => {
                        self.namespaces.insert(name.id);
                        self.arguments(&call.args)?;
                    }
                    (_, value) => self.expression(value)?,
                }
                self.assign(&it.target)
            }
            // Its body has been put in a `with`.
            Stmt::SetBlock(it) if it.filter.is_none() => {
                self.body(&it.body).and_then(|()| self.assign(&it.target))
            }
            Stmt::SetBlock(_) | Stmt::FilterBlock(_) => unsupported("a filter on a block"),
            Stmt::WithBlock(it) if it.assignments.is_empty() => {
                self.inside(Kind::With, &[], |walk| walk.body(&it.body)).map(drop)
            }
            Stmt::WithBlock(_) => unsupported("a `with` that sets variables"),
            Stmt::Macro(it) if kind == Some(Kind::Template) => self.define(it),
            Stmt::Macro(_) => unsupported("a macro inside a loop, a block or another macro"),
            Stmt::CallBlock(_) => unsupported("`call`"),
            Stmt::Do(_) => unsupported("`do`"),
            Stmt::Block(_) => unsupported("`block`"),
            Stmt::Import(_) | Stmt::FromImport(_) | Stmt::Extends(_) | Stmt::Include(_) => {
                unsupported("`import`, `extends` or `include`")
            }
        }
    }

    fn for_loop(&mut self, it: &ForLoop<'a>) -> Checked {
        if !it.else_body.is_empty() || it.recursive && it.filter_expr.is_some() {
            return unsupported("an `else` on a loop, or an `if` on a recursive one");
        }
        self.expression(&it.iter)?;
        let names = names(&it.target)?;
        self.inside(Kind::Condition, &names, |walk| walk.expressions(&it.filter_expr))?;
        let tested = std::mem::take(&mut self.tested);
        self.ever_tested.extend(&tested);
        let kind = if it.recursive { Kind::RecursiveLoop } else { Kind::Loop };
        refuse_late_test(&tested, &self.inside(kind, &names, |walk| walk.body(&it.body))?)
    }

    fn define(&mut self, it: &Macro<'a>) -> Checked {
        if it.defaults.iter().any(|it| it.as_const().is_none()) {
            return unsupported(&format!("a default in `{}` that is no constant", it.name));
        }
        let parameters = it.args.iter().map(names).collect::<Result<Vec<_>, _>>()?.concat();
        if is_among(RESERVED[0], it.name) {
            return unsupported(&format!("a macro that is called `{}`", it.name));
        }
        self.macros.insert(it.name);
        self.store(it.name);
        let changed = self.inside(Kind::Macro, &parameters, |walk| walk.body(&it.body))?;
        self.changed_by_macros.extend(changed);
        Ok(())
    }

    fn assign(&mut self, target: &Expr<'a>) -> Checked {
        let Expr::GetAttr(it) = target else {
            return names(target).map(|all| all.into_iter().for_each(|it| self.store(it)));
        };
        self.scopes.iter_mut().for_each(|scope| scope.changed.extend([it.name]));
        self.expression(&it.expr)
    }

    fn store(&mut self, name: &'a str) {
        let scope = self.scope();
        let is_sure = scope.branches == 0;
        scope.set.extend(is_sure.then_some(name));
        if scope.named.insert(name) && is_sure && scope.read_inside.contains(name) {
            self.hidden.insert(name);
        }
    }

    /// Gives the kind of the scope that has surely set it, if any has.
    fn read(&mut self, name: &'a str) -> Option<Kind> {
        self.scope().named.insert(name);
        self.scopes.iter_mut().rev().find_map(|scope| {
            let has_it = scope.parameters.contains(name) || scope.set.contains(name);
            scope.read_inside.extend((!has_it).then_some(name));
            has_it.then_some(scope.kind)
        })
    }

    fn expressions<'b>(&mut self, all: impl IntoIterator<Item = &'b Expr<'a>>) -> Checked
    where
        'a: 'b,
    {
        all.into_iter().try_for_each(|it| self.expression(it))
    }

    fn expression(&mut self, expression: &Expr<'a>) -> Checked {
        match expression {
            Expr::Const(_) => Ok(()),
            Expr::Var(it) => self.variable(it.id),
            Expr::GetAttr(it) if is_name(&it.expr, "loop") => {
                self.use_loop(it.name, is_among(LOOP_ATTRIBUTES, it.name))
            }
            Expr::GetAttr(it) => {
                if self.scope().kind == Kind::Condition {
                    self.tested.insert(it.name);
                }
                self.expression(&it.expr)
            }
            Expr::GetItem(it) => self.expressions([&it.expr, &it.subscript_expr]),
            Expr::Slice(it) => {
                let bounds = [&it.start, &it.stop, &it.step];
                self.expressions(bounds.into_iter().flatten().chain([&it.expr]))
            }
            Expr::UnaryOp(it) => self.expression(&it.expr),
            // MiniJinja divides constants as it compiles, where no guard sees them.
            Expr::BinOp(it)
                if matches!(it.op, BinOpKind::Div)
                    && [&it.left, &it.right].into_iter().any(is_large) =>
            {
                unsupported("a quotient of large numbers")
            }
            Expr::BinOp(it) => self.expressions([&it.left, &it.right]),
            Expr::Compare(it) => {
                self.expressions(it.ops.iter().map(|it| &it.expr).chain([&it.expr]))
            }
            Expr::IfExpr(it) => {
                self.expressions(it.false_expr.iter().chain([&it.test_expr, &it.true_expr]))
            }
            Expr::Filter(it) => self.expressions(&it.expr).and_then(|()| self.arguments(&it.args)),
            Expr::Test(it) => self.expression(&it.expr).and_then(|()| self.arguments(&it.args)),
            Expr::Call(it) => self.call(it),
            Expr::List(it) => self.expressions(&it.items),
            Expr::Tuple(it) => self.expressions(&it.items),
            Expr::Map(it) => self.expressions(it.keys.iter().chain(&it.values)),
        }
    }

    fn variable(&mut self, name: &'a str) -> Checked {
        let setter = self.read(name);
        // `generation` is a macro in Jinja.
        let is_in_macro = self.scopes.iter().any(|it| matches!(it.kind, Kind::Macro | Kind::With));
        let is_reserved = is_among(RESERVED[0], name) || is_in_macro && is_among(RESERVED[1], name);
        if is_reserved && setter.is_none() {
            return unsupported(&format!("`{name}` as a value"));
        }
        self.values.extend(matches!(setter, None | Some(Kind::Template)).then_some(name));
        Ok(())
    }

    fn use_loop(&mut self, attribute: &str, is_known: bool) -> Checked {
        match is_known && self.scope().kind != Kind::Condition {
            true => Ok(()),
            false => unsupported(&format!("`loop.{attribute}` in such a place")),
        }
    }

    fn call(&mut self, call: &Call<'a>) -> Checked {
        match &call.expr {
            Expr::Var(it) if it.id == "namespace" => {
                unsupported("`namespace` outside the `set` of a name")?
            }
            Expr::Var(it) if self.scope().kind == Kind::Condition => {
                unsupported(&format!("a call of `{}` in a loop's `if`", it.id))?;
            }
            Expr::Var(it) => drop(self.read(it.id)),
            Expr::GetAttr(it) if is_name(&it.expr, "loop") => {
                self.use_loop(it.name, it.name == "cycle" && !call.args.is_empty())?;
            }
            Expr::GetAttr(it) => self.expression(&it.expr)?,
            // The call is refused once it is reached, before anything comes of its arguments.
            other => return self.expression(other),
        }
        match &call.args[..] {
            [rest @ .., CallArg::KwargSplat(last)] if is_name(&call.expr, "dict") => {
                self.arguments(rest).and_then(|()| self.expression(last))
            }
            all => self.arguments(all),
        }
    }

    fn arguments(&mut self, all: &[CallArg<'a>]) -> Checked {
        all.iter().try_for_each(|argument| match argument {
            CallArg::Pos(it) | CallArg::Kwarg(_, it) => self.expression(it),
            CallArg::PosSplat(_) | CallArg::KwargSplat(_) => unsupported("`*` or `**` in a call"),
        })
    }
}
