package org.evenmatch.base;

import java.util.List;
import tools.jackson.core.JsonGenerator;
import tools.jackson.databind.BeanDescription;
import tools.jackson.databind.SerializationConfig;
import tools.jackson.databind.SerializationContext;
import tools.jackson.databind.ser.BeanPropertyWriter;
import tools.jackson.databind.ser.ValueSerializerModifier;

/** Leaves the fields out of CBOR that are {@link Since} a later version than the cluster's. */
final class NewerFields extends ValueSerializerModifier {
  private static final long serialVersionUID = 1;

  @Override
  public List<BeanPropertyWriter> changeProperties(
      SerializationConfig config, BeanDescription.Supplier bean, List<BeanPropertyWriter> fields) {
    fields.replaceAll(field -> field.getAnnotation(Since.class) == null ? field : new Gated(field));
    return fields;
  }

  private static final class Gated extends BeanPropertyWriter {
    private final int since;

    Gated(BeanPropertyWriter field) {
      super(field);
      since = field.getAnnotation(Since.class).value();
    }

    @Override
    public void serializeAsProperty(Object bean, JsonGenerator out, SerializationContext context)
        throws Exception {
      if (since <= FormatVersion.current()) {
        super.serializeAsProperty(bean, out, context);
      }
    }
  }
}
