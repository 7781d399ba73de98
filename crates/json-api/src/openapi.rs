//! The OpenAPI 3.1 document, made from the definition and its comments.

use prost_reflect::{
    EnumDescriptor, FieldDescriptor, FileDescriptor, Kind, MessageDescriptor, MethodDescriptor,
};
use serde_json::{Map, Value, json};

use crate::route::{ROUTES, Route};
use crate::{JSON, JSON_LINES, problem};

const INTRODUCTION: &str = "\
A participant's API, as JSON. Every call needs the header `authorization: Bearer TOKEN`.

An *offset* is a sequencer timestamp, in microseconds since the Unix epoch. Amounts are whole \
numbers of an instrument's smallest unit. Both are written as strings, so that no parser rounds \
them, and may be sent as strings or as numbers. A field that is left out is zero or empty.

A trade that aborts is an answer like any other, with the status 200. A call that fails changes \
nothing, unless its code is `UNAVAILABLE` or `INTERNAL`: then send it again under the same id.";

pub fn document() -> Value {
    let mut schemas = Schemas::default();
    let paths: Map<_, _> =
        ROUTES.iter().map(|route| (route.path.clone(), schemas.operations(route))).collect();
    let error = json!({
        "type": "object",
        "required": ["error"],
        "properties": { "error": schemas.message(&problem::descriptor()) },
    });
    json!({
        "openapi": "3.1.0",
        "info": { "title": "Harbourline", "version": "v1", "description": INTRODUCTION },
        "security": [{ "token": [] }],
        "paths": paths,
        "components": {
            "securitySchemes": {
                "token": { "type": "http", "scheme": "bearer", "bearerFormat": "JWT" },
            },
            "responses": {
                "Failure": {
                    "description": "The call failed. A retry can help after 429, 500 and 503.",
                    "content": { JSON: { "schema": error } },
                },
            },
            "schemas": schemas.0,
        },
    })
}

/// Collects the schema of each message and enum as it is first referred to.
#[derive(Default)]
struct Schemas(Map<String, Value>);

impl Schemas {
    fn operations(&mut self, route: &Route) -> Value {
        let call = &route.call;
        let mut operation = json!({
            "operationId": call.name(),
            "description": comment(&call.parent_file(), call.path()),
            "responses": {
                "200": self.answer(call),
                "default": { "$ref": "#/components/responses/Failure" },
            },
        });
        if route.is_read {
            operation["parameters"] = self.parameters(&call.input(), "").into();
            return json!({ "get": operation });
        }
        let media_type = if call.is_client_streaming() { JSON_LINES } else { JSON };
        let content = json!({ media_type: { "schema": self.message(&call.input()) } });
        operation["requestBody"] = json!({ "required": true, "content": content });
        json!({ "post": operation })
    }

    fn answer(&mut self, call: &MethodDescriptor) -> Value {
        let (media_type, description) = match call.is_server_streaming() {
            true => (JSON_LINES, "One on each line. If it fails, a last line has the `error`."),
            false => (JSON, "The answer."),
        };
        let schema = self.message(&call.output());
        json!({ "description": description, "content": { media_type: { "schema": schema } } })
    }

    fn parameters(&mut self, message: &MessageDescriptor, prefix: &str) -> Vec<Value> {
        let mut parameters = Vec::new();
        for field in message.fields() {
            let name = format!("{prefix}{}", field.name());
            match field.kind() {
                Kind::Message(inner) => parameters.extend(self.parameters(&inner, &(name + "."))),
                _ => parameters.push(json!({
                    "name": name,
                    "in": "query",
                    "description": describe(&field),
                    "schema": self.field(&field),
                })),
            }
        }
        parameters
    }

    fn message(&mut self, message: &MessageDescriptor) -> Value {
        let name = local_name(message.full_name(), message.package_name());
        if !self.0.contains_key(name) {
            // The name is taken first, since a message can hold its own kind.
            self.0.insert(name.to_owned(), Value::Null);
            let property = |field: FieldDescriptor| {
                (field.name().to_owned(), described(self.field(&field), describe(&field)))
            };
            let properties: Map<_, _> = message.fields().map(property).collect();
            let schema = json!({ "type": "object", "properties": properties });
            self.0[name] = described(schema, comment(&message.parent_file(), message.path()));
        }
        reference(name)
    }

    fn enumeration(&mut self, enumeration: &EnumDescriptor) -> Value {
        let file = enumeration.parent_file();
        let (mut names, mut description) = (Vec::new(), comment(&file, enumeration.path()));
        for value in enumeration.values() {
            names.push(value.name().to_owned());
            let meaning = comment(&file, value.path());
            if !meaning.is_empty() {
                description += &format!("\n- `{}`: {meaning}", value.name());
            }
        }
        let name = local_name(enumeration.full_name(), enumeration.package_name());
        let schema = described(json!({ "type": "string", "enum": names }), description);
        self.0.insert(name.to_owned(), schema);
        reference(name)
    }

    fn field(&mut self, field: &FieldDescriptor) -> Value {
        let one = match field.kind() {
            Kind::Message(entry) if field.is_map() => {
                let values = self.field(&entry.map_entry_value_field());
                return json!({ "type": "object", "additionalProperties": values });
            }
            Kind::Message(message) => self.message(&message),
            Kind::Enum(enumeration) => self.enumeration(&enumeration),
            Kind::Bool => json!({ "type": "boolean" }),
            Kind::String => json!({ "type": "string" }),
            Kind::Bytes => json!({ "type": "string", "contentEncoding": "base64" }),
            Kind::Float | Kind::Double => json!({ "type": "number" }),
            Kind::Uint32 | Kind::Fixed32 => json!({ "type": "integer", "minimum": 0 }),
            Kind::Int32 | Kind::Sint32 | Kind::Sfixed32 => json!({ "type": "integer" }),
            Kind::Uint64 | Kind::Fixed64 => json!({ "type": "string", "format": "uint64" }),
            Kind::Int64 | Kind::Sint64 | Kind::Sfixed64 => {
                json!({ "type": "string", "format": "int64" })
            }
        };
        if field.is_list() { json!({ "type": "array", "items": one }) } else { one }
    }
}

fn local_name<'a>(full_name: &'a str, package: &str) -> &'a str {
    full_name.trim_start_matches(package).trim_start_matches('.')
}

fn reference(name: &str) -> Value {
    json!({ "$ref": format!("#/components/schemas/{name}") })
}

fn described(mut schema: Value, description: String) -> Value {
    if !description.is_empty() {
        schema["description"] = description.trim_start().into();
    }
    schema
}

fn describe(field: &FieldDescriptor) -> String {
    let mut description = comment(&field.parent_file(), field.path());
    if let Some(choice) = field.containing_oneof().filter(|choice| choice.fields().len() > 1) {
        let names = Vec::from_iter(choice.fields().map(|field| format!("`{}`", field.name())));
        description += &format!(" At most one of {} is set.", names.join(", "));
    }
    description
}

/// The comment above whatever is at `path` in the file, on one line.
fn comment(file: &FileDescriptor, path: &[i32]) -> String {
    let source = file.file_descriptor_proto().source_code_info.iter();
    let location = source.flat_map(|source| &source.location).find(|it| it.path == path);
    let words = location.map_or("", |it| it.leading_comments()).split_whitespace();
    Vec::from_iter(words).join(" ")
}

#[cfg(test)]
mod tests {
    use super::*;

    fn check_references(document: &Value, part: &Value) {
        if let Some(target) = part["$ref"].as_str() {
            assert!(document.pointer(&target[1..]).is_some_and(Value::is_object), "{target}");
        }
        let members = part.as_object().into_iter().flat_map(Map::values);
        members.chain(part.as_array().into_iter().flatten()).for_each(|inner| {
            check_references(document, inner);
        });
    }

    #[test]
    fn every_reference_leads_somewhere() {
        let document = document();
        check_references(&document, &document);
    }

    #[test]
    fn the_definitions_comments_describe_calls_fields_and_values() {
        let document = document();
        for (pointer, expected) in [
            ("/paths/~1v1~1submit/post/description", "Hands in a whole trade"),
            ("/paths/~1v1~1balances/get/parameters/3/name", "at.at_least"),
            ("/components/schemas/Leg/properties/memo/description", "Private to"),
            ("/components/schemas/Status/description", "`STATUS_COMMITTED`: Final"),
        ] {
            let text = document.pointer(pointer).and_then(Value::as_str).unwrap();
            assert!(text.contains(expected), "{pointer}: {text}");
        }
    }
}
